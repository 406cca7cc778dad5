"""Stock libraries cancel calls, time out, are killed, restart and churn their pools, all on the same counters.

No counter may count twice, and no write may get an error unless its key was in doubt.
"""

import random
import subprocess
import threading
import time
from collections import Counter, defaultdict
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import zip_longest

from clients.conftest import node, python_with_current_redis_py
from clients.gateway.drivers import HERE
from clients.gateway.test_libraries import await_failover, await_share
from known.wire import Client, slot_of
from support.cluster import Cluster, wait_until

TIMEOUT, KEYS = 1.5, 20_000
# A fence lasts 10 s, and does not run in an outage, which takes under 15 s here.
DOUBT_LASTS = 25
BEHIND_A_REFUSAL = ("an earlier command of this connection and slot was refused", "it was left out")


@dataclass
class Call:
    program: str
    began: float
    keys: list
    ended: float = 0
    outcomes: tuple = ()

    def was_given_up(self):
        """By its caller, or by its library, which then sent it again."""
        return not self.outcomes or "lost" in self.outcomes or self.ended - self.began >= TIMEOUT


def read_calls(logs):
    calls = {}
    for log in logs:
        lines = log.read_text().split("\n")[:-1]
        for at, number, event, *rest in (line.split("\t") for line in lines):
            if event == "begin":
                calls[log, number] = Call(log.name, float(at), rest, ended=float(lines[-1].split("\t")[0]))
            else:
                calls[log, number].ended, calls[log, number].outcomes = float(at), tuple(rest)
    return list(calls.values())


@contextmanager
def services(cluster, folder):
    """Two workers of each library, one of which is often killed and replaced. Yields a reader of their calls."""
    commands = [[python_with_current_redis_py(), HERE / "restless.py"], [node(), HERE / "restless.js"]]
    logs, stop = [], threading.Event()

    def launch(command):
        logs.append(folder / f"{len(logs)}-{command[1].name}")
        with logs[-1].open("w") as log:
            return subprocess.Popen([*command, *map(str, [cluster.host, cluster.port, TIMEOUT, KEYS])], stdout=log)

    def deploy():
        while not stop.wait(2):
            place = random.randrange(len(commands))
            passing[place].kill()
            passing[place].wait()
            passing[place] = launch(commands[place])

    lasting, passing = [*map(launch, commands)], [*map(launch, commands)]
    deployer = threading.Thread(target=deploy)
    deployer.start()
    try:
        yield lambda: read_calls(logs[:])
        assert [worker.poll() for worker in lasting] == [None] * len(lasting)
    finally:
        stop.set()
        deployer.join()
        for worker in lasting + passing:
            worker.kill()
            worker.wait()


def await_service(calls):
    """Also of the counter that all requests share, though refusals of it cancel other calls."""
    since = time.monotonic()

    def served():
        done = [call for call in calls() if call.began > since and call.outcomes == ("ok",)]
        return sum(call.keys == ["requests"] for call in done) > 50 and sum(".js" in call.program for call in done) > 50

    wait_until(served, timeout=DOUBT_LASTS + 15, what="the services to be served")


def check_counters(cluster, calls):
    asked, confirmed = Counter(), Counter()
    for call in calls:
        asked.update(call.keys)
        confirmed.update(key for key, outcome in zip(call.keys, call.outcomes) if outcome == "ok")
    values = Client((cluster.host, cluster.port)).many([("GET", key) for key in asked])
    assert [(key, confirmed[key], value, asked[key]) for key, value in zip(asked, values)
            if not confirmed[key] <= int(value or 0) <= asked[key]] == []


def check_errors(calls):
    """Returns how many there were."""
    doubts, refusals = defaultdict(list), defaultdict(list)
    for call in filter(Call.was_given_up, calls):
        for key in call.keys:
            doubts[key].append(call)
    errors = [(call, key, outcome) for call in calls for key, outcome in zip(call.keys, call.outcomes)
              if outcome not in ("ok", "lost")]

    def in_doubt(call, key):
        return any(doubt.began <= call.ended and call.began <= doubt.ended + DOUBT_LASTS for doubt in doubts[key])

    for call in calls:  # One that was cancelled may have been refused too.
        for key, outcome in zip_longest(call.keys, call.outcomes):
            if outcome != "ok" and in_doubt(call, key):
                refusals[call.program, slot_of(key)].append(call.ended)

    def is_barred(call, key, error):
        follows = any(call.began - 2 <= at <= call.ended + 2 for at in refusals[call.program, slot_of(key)])
        return follows and error.endswith(BEHIND_A_REFUSAL)

    assert [error for error in errors if not in_doubt(*error[:2]) and not is_barred(*error)][:10] == []
    print(len(calls), "calls,", sum(map(Call.was_given_up, calls)), "given up,", len(errors), "errors")
    return len(errors)


def test_on_a_healthy_cluster(tmp_path):
    with Cluster(tmp_path / "cluster", gateway=1, write=3, shards=16) as cluster:
        with services(cluster, tmp_path) as calls:
            await_service(calls)
            time.sleep(15)
            await_service(calls)
        check_errors(calls())
        check_counters(cluster, calls())
        assert sum(map(Call.was_given_up, calls())) > 20


def test_through_failovers_that_outlast_the_timeouts(tmp_path):
    with Cluster(tmp_path / "cluster", gateway=1, write=3, shards=16) as cluster:
        with services(cluster, tmp_path) as calls:
            await_service(calls)
            faults = [("write-1", cluster.kill, cluster.start), ("write-2", cluster.pause, cluster.resume)]
            for name, fail, mend in faults:
                leader = cluster.leader()
                cluster.pause(leader)
                fail(name)
                time.sleep(2 * TIMEOUT)
                cluster.resume(leader)
                await_failover(cluster, name)
                await_service(calls)
                mend(name)
                await_share(cluster, name)
        assert check_errors(calls()) > 0, "no library has sent a write again"
        check_counters(cluster, calls())
