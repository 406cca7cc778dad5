"""A link that is slow, but works."""

import os
import subprocess
import time
from hashlib import sha256

from faults.rig import DEADLINE, Rig
from support.cluster import wait_until


def test_a_record_that_takes_many_seconds_to_fetch_gets_through_after_a_crash(tmp_path):
    with Rig(tmp_path, backup=1, merge=1) as cluster:
        owner = cluster.node("write-2")
        direct = ["redis-cli", "-h", owner["host"], "-p", str(owner["port"])]
        key = next(key for key in map(str, range(99)) if cluster.inside(*direct, "SET", key, "small").strip() == "OK")
        noise = os.urandom(15 << 20)
        (tmp_path / "value").write_bytes(noise)
        cluster.limit("write-2", "40mbit")
        began = time.monotonic()
        with (tmp_path / "value").open("rb") as value:
            writer = subprocess.Popen([*cluster.enter, *direct, "-x", "SET", key], stdin=value,
                                      stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

        def logged():
            # A sector's stamp may cut one of the two pieces.
            try:
                segments = [path.read_bytes() for path in (cluster.data("write-2") / "log").iterdir()
                            if path.stat().st_size > len(noise)]
            except FileNotFoundError:  # The node has just renamed one.
                return False
            return any(noise[-100:] in segment or noise[-200:-100] in segment for segment in segments)

        wait_until(logged, DEADLINE, "the owner to log the record, long before the others have it")
        time.sleep(max(0, began + 1 - time.monotonic()))  # Long enough for a full link to get its owner suspected.
        members = ["write-1", "write-2", "backup-1"]
        cluster.kill_together(members)
        writer.wait()
        for name in members:
            cluster.start(name)

        wait_until(lambda: cluster.ask("write-1", "SET", f"{{{key}}}after", "v", check=False) == "OK", DEADLINE,
                   "the shard to serve")
        cluster.limit("write-2", "100gbit")
        read = subprocess.run([*cluster.enter, *direct, "-c", "--raw", "GET", key], capture_output=True, check=True)
        assert sha256(read.stdout).hexdigest() == sha256(noise + b"\n").hexdigest(), read.stdout[:100]
