"""Clients that hide no error."""

import collections
import itertools
import random
import socket
import time

from redis.crc import key_slot

KIB, MIB, GIB = 1 << 10, 1 << 20, 1 << 30


class Refusal(str):
    """An error reply, or the lack of any reply."""


def refusals(replies):
    return [reply for reply in replies if isinstance(reply, Refusal)]


def tally(replies):
    return dict(collections.Counter(replies).most_common(3))


def _bytes(word):
    return word if isinstance(word, bytes) else str(word).encode()


def slot_of(key):
    return key_slot(_bytes(key))


def encode(*command):
    words = [_bytes(word) for word in command]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word) for word in words)


def mset(keys, value):
    return "MSET", *(word for key in keys for word in (key, value))


def names(prefix, count):
    return [f"{prefix}{number}" for number in range(count)]


def value_of(key, size):
    """Does not compress."""
    return random.Random(key).randbytes(size)


class Link:
    """One connection. A status is a string, an error a Refusal, and a value bytes."""

    def __init__(self, address, timeout=60):
        self.socket = socket.create_connection(address, timeout)
        self.file = self.socket.makefile("rb", MIB)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.file.close()
        self.socket.close()

    def send(self, commands):
        self.socket.sendall(b"".join(encode(*command) for command in commands))

    def reply(self):
        line = self.file.readline()
        if not line:
            raise ConnectionError("the node closed the connection")
        kind, rest = line[:1], line[1:-2]
        if kind == b"$":
            return None if rest == b"-1" else self.file.read(int(rest) + 2)[:-2]
        if kind == b"*":
            return None if rest == b"-1" else [self.reply() for _ in range(int(rest))]
        return {b"-": Refusal, b":": int, b"+": str}[kind](rest.decode())

    def pipeline(self, commands):
        self.send(commands)
        return [self.reply() for _ in commands]

    def call(self, *command):
        return self.pipeline([command])[0]


def ask(address, *command, timeout=5):
    """One command on a new connection."""
    try:
        with Link(address, timeout) as link:
            return link.call(*command)
    except OSError as error:
        return Refusal(f"NO-REPLY {error}")


class Client:
    """Follows -MOVED, and repeats nothing else unless it is told to insist."""

    def __init__(self, seed):
        self._seed = seed
        self._owners, self._links = {}, {}

    def _round(self, commands):
        by_node = collections.defaultdict(list)
        for index, command in commands.items():
            by_node[self._owners.get(slot_of(command[1]), self._seed)].append(index)
        replies = {}
        for address, indexes in by_node.items():
            try:
                if address not in self._links:
                    self._links[address] = Link(address, 20)
                self._links[address].send(commands[index] for index in indexes)
                for index in indexes:
                    replies[index] = self._links[address].reply()
            except OSError as error:
                self._links.pop(address, None)
                self._owners.clear()
                replies = dict.fromkeys(indexes, Refusal(f"NO-REPLY {error}")) | replies
        return replies

    def many(self, commands):
        """Pipelines commands whose first argument is a key, and returns their replies."""
        left, replies = dict(enumerate(commands)), {}
        for attempt in range(20):
            replies |= self._round(left)
            left = {index: command for index, command in left.items()
                    if isinstance(replies[index], Refusal) and replies[index].startswith("MOVED")}
            if not left:
                break
            for index in left:
                _, slot, address = replies[index].split()
                host, port = address.rsplit(":", 1)
                self._owners[int(slot)] = host, int(port)
            time.sleep(0.02 * attempt)
        return [replies[index] for index in sorted(replies)]

    def insist(self, commands, batch=1):
        """Sends `batch` commands at a time, and repeats what is refused, for a minute at most."""
        commands = iter(commands)
        while left := list(itertools.islice(commands, batch)):
            deadline = time.monotonic() + 60
            while refused := [pair for pair in zip(left, self.many(left)) if isinstance(pair[1], Refusal)]:
                assert time.monotonic() < deadline, f"{refused[0][0][0]} keeps getting {refused[0][1]}"
                left = [command for command, _ in refused]
                time.sleep(0.1)

    def load(self, keys, size):
        self.insist((("SET", key, value_of(key, size)) for key in keys), batch=max(1, min(500, MIB // size)))

    def refused_writes(self, keys, size):
        return refusals(self.many([("SET", key, value_of(key, size)) for key in keys]))
