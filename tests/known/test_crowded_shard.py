"""Many ranges under way, beside a large record in their shard."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import redis

from known.marks import known, promised
from support.cluster import Cluster


@known("FK2", seconds=35)
@pytest.mark.parametrize("command", ["PREFIX", "DELPREFIX"])
def test_ranges_beside_a_large_write_in_them_fell_no_node(tmp_path, command):
    def repeat(pause, commands):
        with redis.Redis(cluster.host, cluster.port) as client:
            while time.monotonic() < end:
                pipeline = client.pipeline(transaction=False)
                for words in commands():
                    pipeline.execute_command(*words)
                pipeline.execute(raise_on_error=False)
                time.sleep(pause)

    def large_write():
        return [["MSET", *(word for _ in range(60_000) for word in ("{q}:" + os.urandom(8).hex(), "v"))]]

    with Cluster(tmp_path / "cluster", {"hand_off_after": "2s"}, shards=4, write=3, gateway=1) as cluster:
        end = time.monotonic() + 25
        with ThreadPoolExecutor(17) as pool:
            list(pool.map(repeat, [1] + [0] * 16, [large_write] + [lambda: [[command, "{q}:", "LIMIT", 10]] * 64] * 16))
        promised(" is down" not in Path(cluster.node("control-1")["log"]).read_text(), "a sound node was found down")
