"""Runs the examples of docs/modelling.md."""

import itertools
import random
import re
import shlex
import subprocess
import sys
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
import redis

from clients.running import DEBIANS_PYTHON
from clients.stock import HERE
from known.wire import Link
from support.cluster import Cluster, wait_until

BLOCKS = re.findall(r"^```(\w*)\n(.*?)^```$", (HERE.parents[1] / "docs/modelling.md").read_text(), re.M | re.S)


def tracker_for(cluster):
    program, = (text for language, text in BLOCKS if language == "python")
    return program.replace("6380", str(cluster.port))


def shown(reply):
    if isinstance(reply, list):
        return f"[{', '.join(map(shown, reply))}]"
    if isinstance(reply, bytes):
        return f'"{reply.decode()}"'
    return "nil" if reply is None else str(reply)


@pytest.mark.parametrize("cluster", [1], ids=["gateway"], indirect=True)
def test_each_example_replies_as_the_page_shows(cluster):
    lines = "".join(text for language, text in BLOCKS if not language).splitlines()
    assert lines
    with Link((cluster.host, cluster.port)) as link:
        for line in lines:
            command, expected = line.split("  ->  ")
            assert shown(link.call(*shlex.split(command))) == expected, line
        for python in (sys.executable, DEBIANS_PYTHON):
            subprocess.run([python, "-c", tracker_for(cluster)], check=True)
            link.call("MSET", "{m3}:fw", "queued")  # This clears its version.


def test_the_tracker_is_exact_through_a_failover_and_a_resize(tmp_path):
    stages, meters = ("queued", "failed", "done"), [f"m{number}" for number in range(300)]
    versions, totals, stop = dict.fromkeys(meters, 1_800_000_000), [], threading.Event()

    def insist(call, *arguments):
        while True:
            with suppress(redis.RedisError):
                return call(*arguments)
            assert not stop.wait(0.1)

    def count():
        groups = insist(manual["db"].execute_command, "COUNTPREFIX", "fw:", "GROUPBY", ":")
        return dict(zip(groups[::2], groups[1::2]))

    def report(meter, version):
        insist(manual["track"], meter, stages[version % 3], version)
        versions[meter] = max(versions[meter], version)

    def send_reports():
        for meter in itertools.takewhile(lambda _: not stop.is_set(), itertools.cycle(meters)):
            report(meter, versions[meter] + random.randint(-2, 3))

    def watch():
        while not stop.wait(0.01):
            totals.append(sum(count().values()))

    with Cluster(tmp_path / "cluster", {"hand_off_after": "1s"}, shards=16, write=3, gateway=1) as cluster:
        manual = {}
        exec(tracker_for(cluster), manual)
        for meter in meters:
            report(meter, versions[meter])
        with ThreadPoolExecutor() as pool:
            tasks = [pool.submit(send_reports), pool.submit(watch)]
            try:
                for step in (lambda: cluster.kill("write-1"), lambda: cluster.start("write-1"),
                             lambda: cluster.add("write"), lambda: cluster.run("remove", "write-2")):
                    step()
                    enough = len(totals) + 100
                    wait_until(lambda: len(totals) > enough, what="counts to go on")
            finally:
                stop.set()
        for task in tasks:
            task.result()
        assert set(totals) == {len(meters)}
        assert count() == Counter(stages[version % 3] for version in versions.values())
        assert manual["db"].execute_command("PREFIX", "fw:", "NOVALUES", "LIMIT", 1000) == sorted(
            f"fw:{stages[version % 3]}:{{{meter}}}" for meter, version in versions.items())
