"""Outages and broken bounds that take real processes to show."""

import contextlib
import subprocess
import time

from faults.test_large_packets import backup_behind_links_that_drop_large_packets
from known.marks import known, promised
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
    with backup_behind_links_that_drop_large_packets(tmp_path, lost=slice(1)) as lab:
        time.sleep(40)
        promised(lab.entries()["backup-1"]["ailment"] or lab.status()["shards"]["fully_copied"] == 8, lab.summary())
