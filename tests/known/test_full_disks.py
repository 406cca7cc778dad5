"""Disks that are full."""

import os
import time

from known.lab import Lab, within
from known.marks import known, promised
from known.wire import MIB, Link, refusals, tally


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


def redirected(lab):
    with Link(lab.address("backup-1"), 5) as link:
        link.call("READONLY")
        return refusals([link.call("GET", key) for key in lab.keys])


@known("H32", seconds=45)
def test_a_backup_answers_reads_again_once_its_disk_has_room(tmp_path):
    """Another program takes most of the backup's disk for 6 s, while hand-offs are due. No write follows."""
    with Lab(tmp_path, {"hand_off_after": "1s"}, write=1, merge=1, backup=1, disks={"backup-1": "128m"}) as lab:
        lab.write_to_every_shard()
        lab.await_hand_offs()
        assert not redirected(lab)
        lab.pause("merge-1")  # So that the hand-offs come after the disk has filled.
        lab.client.load([f"{{{tag}}}{number}" for tag in lab.keys[1::2] for number in range(62)], 100_000)
        time.sleep(1)
        ballast = lab.data("backup-1") / "ballast"
        disk = os.statvfs(f"/proc/{lab.node('backup-1')['pid']}/root{ballast.parent}")
        lab.inside("fallocate", "-l", str(disk.f_bavail * disk.f_frsize - 25 * MIB), ballast)
        lab.resume("merge-1")
        time.sleep(6)
        lab.inside("rm", ballast)
        lab.await_hand_offs()
        promised(within(20, lambda: not redirected(lab)),
                 f"the backup redirects {len(redirected(lab))} of 8 shards, and CLUSTER SLOTS lists "
                 f"{len(lab.send('CLUSTER', 'SLOTS')[0]) - 3} backups\n{lab.summary()}")
