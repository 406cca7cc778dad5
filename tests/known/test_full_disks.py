"""Disks that are full."""

import os
import time

from known.lab import Lab
from known.marks import known, promised
from known.wire import refusals, tally


@known("H9", seconds=35)
def test_reads_go_on_though_the_only_second_member_has_no_room_for_one_large_request(tmp_path):
    """Another program fills the only backup's disk. One deletion then names more keys than its reserve can log."""
    with Lab(tmp_path, {"hand_off_after": "1s"}, write=1, backup=1, disks={"backup-1": "128m"}) as lab:
        lab.write_to_every_shard()
        keys = ["{tag}" + os.urandom(500).hex() for _ in range(10_000)]
        lab.client.insist((("SET", key, "v") for key in keys), batch=500)
        lab.await_hand_offs()
        for ballast in range(3):  # The log gives some room back.
            lab.inside("dd", "if=/dev/zero", f"of={lab.data('backup-1')}/ballast{ballast}", "bs=4k", check=False)
            time.sleep(2)
        lab.send("DEL", *keys)
        time.sleep(10)
        unread = refusals(lab.send("GET", key) for key in [*lab.keys, keys[0]])
        promised(not unread, f"10 s later, reads get {tally(unread)}\n{lab.summary()}")
