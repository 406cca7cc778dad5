"""Clusters in the middle of an upgrade."""

import os
import time

import pytest

from known.lab import Lab, within
from known.marks import known, promised
from known.wire import names, refusals, tally, value_of

PREVIOUS = os.environ.get("TERCET_PREVIOUS_RELEASE")


@known("O29", seconds=45)
@pytest.mark.skipif(not PREVIOUS, reason="needs a build of 0.2.0 in TERCET_PREVIOUS_RELEASE, which CI does not make")
def test_a_salvage_frees_a_shard_whose_holders_run_the_previous_release(tmp_path):
    """One large value is damaged on both holders. They still run 0.2.0, and the write nodes don't."""
    holders, keys = ["merge-1", "backup-1"], names("meter-", 2000)
    with Lab(tmp_path, {"hand_off_after": "1s"}, shards=1, merge=1, backup=1) as lab:
        lab.client.load(keys, 100)
        lab.client.load(["large"], 5000)
        lab.await_hand_offs()
        lab.stop()
        for path in (path for name in holders for path in lab.data(name).glob("deep/*.data")):
            if (at := path.read_bytes().find(value_of("large", 5000))) >= 0:
                with path.open("r+b") as file:
                    file.seek(at + 100)
                    file.write(b"xxxx")
        for name in ("etcd-1", "control-1", "write-1", "write-2"):
            lab.start(name)
        for name in holders:
            lab.run("local", "start", name, program=PREVIOUS)
        time.sleep(3)
        assert within(30, lambda: refusals([lab.send("GET", "large")]) and lab.status()["stuck_shards"])
        for _ in range(3):
            time.sleep(4)
            lab.run("salvage", "--accept-loss", check=False)
            time.sleep(5)
            if lab.status()["healthy"]:
                break

        def refused():
            return refusals(lab.client.many([("GET", key) for key in keys[:300]]))

        promised(within(3, lambda: not refused()), f"after three salvages, reads of other keys get {tally(refused())}")
