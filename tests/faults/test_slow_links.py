"""A link that is slow, but works."""

import os
import subprocess
import time

from faults.rig import DEADLINE, Rig
from support.cluster import wait_until


def test_a_record_that_takes_many_seconds_to_fetch_gets_through_after_a_crash(tmp_path):
    with Rig(tmp_path, backup=1, merge=1) as cluster:
        owner = cluster.node("write-2")
        direct = ["redis-cli", "-h", owner["host"], "-p", str(owner["port"])]
        key = next(key for key in map(str, range(99)) if cluster.inside(*direct, "SET", key, "small").strip() == "OK")
        (tmp_path / "value").write_bytes(os.urandom(15 << 20))
        cluster.limit("write-2", "40mbit")
        with (tmp_path / "value").open("rb") as value:
            writer = subprocess.Popen([*cluster.enter, *direct, "-x", "SET", key], stdin=value,
                                      stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        time.sleep(1)  # The owner has synced the record, and the others have a small part of it.
        members = ["write-1", "write-2", "backup-1"]
        cluster.kill_together(members)
        writer.wait()
        for name in members:
            cluster.start(name)

        wait_until(lambda: cluster.ask("write-1", "SET", f"{{{key}}}after", "v", check=False) == "OK", DEADLINE,
                   "the shard to serve")
        cluster.limit("write-2", "100gbit")
        assert cluster.ask("write-1", "STRLEN", key) == str(15 << 20)
