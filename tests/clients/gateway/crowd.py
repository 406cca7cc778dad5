"""Every library at once, each on keys of its own, with every reply checked against what those keys may hold."""

import collections
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from clients.gateway.drivers import Driver
from known.wire import names, slot_of
from support.cluster import wait_until

# One in each of 16 shards, so that every fault and every move meets the crowd.
TAGS = [*{slot_of(name) // 1024: f"{{{name}}}" for name in names("m", 1000)}.values()]
assert len(TAGS) == 16
LISTED = {f"listed:{number}" for number in range(60)}
# An error's first word does not always survive a library, so these are sought anywhere in it, in upper case.
NOT_APPLIED = ("CLUSTERDOWN", "OVERLOADED")


def is_fenced(error):
    """Or was barred behind a fenced write."""
    return any(words in error for words in ("lost a connection with replies unread", "behind a fenced write"))


def _outcome(words, value):
    """The reply to a command, and its key's value afterwards."""
    if words[0] == "SET":
        return "OK", words[2]
    if words[0] == "INCR":
        return (str(1 if value == "nil" else int(value) + 1),) * 2
    return (value, value) if words[0] == "GET" else (str(int(value != "nil")), "nil")


class Program:
    """What one application does, round after round. It never sends a command again."""

    def __init__(self, name, driver):
        self.name, self.driver = name, driver
        self.rounds = 0
        self.errors = []  # Pairs of "READ" or "WRITE", and the error.
        self._values = collections.defaultdict(lambda: {"nil"})  # All that each key may hold.
        self._fenced_until = 0  # go-redis hangs up after 3 s, and the gateway then fences its program alone.

    def _ask(self, mode, commands):
        """Returns when the call began, and its replies."""
        began = time.monotonic()
        replies = self.driver.ask(mode, commands)
        took = time.monotonic() - began
        # A fence lasts 10 s from the hang-up, not counting stalls under it. The gateway has 1 s to notice.
        if self.name.startswith("go-redis") and took >= 3:
            self._fenced_until = began + took + 11
        elif took >= 0.4 and began < self._fenced_until:
            self._fenced_until += took
        return began, replies

    def _send(self, mode, commands):
        began, replies = self._ask(mode, commands)
        assert len(replies) == len(commands), (self.name, mode, replies)
        # node-redis fails a whole pipeline with its first error, which then says nothing of the other commands.
        failed_whole = mode == "pipeline" and len({*replies}) == 1
        for command, reply in zip(commands, replies):
            words = command.split()
            values = self._values[words[1]]
            outcomes = {_outcome(words, value) for value in values}
            if not reply.startswith("-"):
                self._values[words[1]] = {value for expected, value in outcomes if expected == reply}
                assert self._values[words[1]], f"{self.name}, {mode}: {command} gave {reply}, with the key at {values}"
                continue
            only_reads = words[0] == "GET" and mode != "multi" and not failed_whole
            if (is_fenced(reply) or reply.endswith("it was left out")) and began < self._fenced_until:
                continue
            self.errors.append(("READ" if only_reads else "WRITE", reply))
            if failed_whole or not any(word in reply.upper() for word in NOT_APPLIED):
                values |= {value for _, value in outcomes}

    def _walk(self):
        _, keys = self._ask("scan", ["listed:*"])
        if keys[-1].startswith("-"):
            self.errors.append(("READ", keys[-1]))
        else:
            assert {*keys} == LISTED, f"{self.name} walked past {LISTED - {*keys}}"

    def _round(self, number):
        stems = [f"{tag}{self.name}" for tag in TAGS]
        self._send("each", [f"INCR {stem}:count" for stem in stems])
        steps = ["GET {}:k", f"SET {{}}:k old{number}", f"SET {{}}:k new{number}", "GET {}:k", "INCR {}:count",
                 f"DEL {{}}:{number % 3}", f"DEL {{}}:{number % 3}", f"SET {{}}:{number % 3} {number}"]
        self._send("pipeline", [step.format(stem) for step in steps for stem in stems])
        if self.driver.bursts:  # No DEL: node-redis's cluster client itself sends that behind later commands.
            self._send("burst", [step.format(stem) for step in steps if "DEL" not in step for stem in stems])
        self._send("each", [f"GET {stem}:{number % 3}" for stem in stems])
        self._send("multi", [step.format(stems[number % len(stems)]) for step in steps])
        if number % 4 == 0:
            self._walk()

    def run(self, stop):
        while not stop.is_set():
            self._round(self.rounds)
            self.rounds += 1
            time.sleep(0.02)


class Crowd:
    """Runs for the length of a `with` block. A wrong result fails the test, in whichever step."""

    def __init__(self, commands, address):
        self._programs = [Program(name, Driver(command, address)) for name, command in commands.items()]
        self._stop = threading.Event()
        self._threads = ThreadPoolExecutor(len(self._programs))

    def __enter__(self):
        loader = next(program.driver for program in self._programs if program.name == "hiredis:plain")
        assert {*loader.ask("pipeline", [f"SET {key} 1" for key in LISTED])} == {"OK"}
        self._runs = [self._threads.submit(program.run, self._stop) for program in self._programs]
        return self

    def __exit__(self, *_):
        self._stop.set()
        for program in self._programs:
            program.driver.close()
        self._threads.shutdown()

    def _await_rounds(self):
        """Each program makes one whole round that begins after this call."""
        def done(program, rounds, run):
            return run.result() if run.done() else program.rounds >= rounds + 2

        for each in [(program, program.rounds, run) for program, run in zip(self._programs, self._runs)]:
            wait_until(lambda: done(*each), what=f"a round of {each[0].name}")

    @contextlib.contextmanager
    def through(self, what, allowed=lambda library, kind, error: False):
        """Allows no error in the block, or just after it, but those named and valkey-glide's own timeout of 250 ms."""
        self._await_rounds()
        yield
        self._await_rounds()
        errors = collections.Counter()
        for program in self._programs:
            taken, program.errors = program.errors, []
            errors.update((program.name, *error) for error in taken)
        print(what, *(f"\n  {count} {error}" for error, count in errors.items()))
        unexpected = [(name, kind, error) for name, kind, error in errors if not allowed(name, kind, error)
                      and not (name.startswith("glide") and error.startswith("-TimeoutError"))]
        assert not unexpected, what
