"""Outages and broken bounds that take real processes to show."""

import contextlib
import subprocess
import time

from known.lab import SMALL, Lab, within
from known.marks import known, promised
from known.wire import MIB, names
from support.cluster import TERCET


@contextlib.contextmanager
def killed_afterwards(*arguments):
    with subprocess.Popen([TERCET, *map(str, arguments)], stdout=subprocess.PIPE, text=True) as command:
        try:
            yield command
        finally:
            command.kill()


@known("H15", seconds=50)
def test_a_backup_that_gets_no_large_packets_is_named_or_loses_its_files(tmp_path):
    with Lab(tmp_path, SMALL, merge=1, backup=3) as lab:
        lab.client.load(names("k", 200), 8000)
        lab.wait_status(lambda status: status["healthy"] and status["deep_bytes"] > MIB and not status["debt_bytes"])
        lab.kill("backup-1")
        for file in lab.data("backup-1").glob("deep/*.data"):
            file.unlink()
        victim, *sources = (lab.node(name)["host"] for name in ("backup-1", "backup-2", "backup-3", "merge-1"))
        for source in sources:
            lab.inside("nft", f"add rule ip faults cuts ip saddr {source} ip daddr {victim} meta length > 1500 drop")
        lab.start("backup-1")
        assert within(30, lambda: lab.entries()["backup-1"]["state"] != "down")
        time.sleep(40)
        promised(lab.entries()["backup-1"]["ailment"] or lab.status()["shards"]["fully_copied"] == 8, lab.summary())
