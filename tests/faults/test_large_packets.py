"""Links that drop large packets, and so carry pings but no files."""

import contextlib

from known.lab import SMALL, Lab, within
from known.wire import MIB, names


@contextlib.contextmanager
def backup_behind_links_that_drop_large_packets(tmp_path, lost):
    with Lab(tmp_path, SMALL, merge=1, backup=3) as lab:
        lab.client.load(names("k", 200), 8000)
        lab.wait_status(lambda status: status["healthy"] and status["deep_bytes"] > MIB and not status["debt_bytes"])
        lab.kill("backup-1")
        for file in sorted(lab.data("backup-1").glob("deep/*.data"), key=lambda each: -each.stat().st_size)[lost]:
            file.unlink()
        victim, *sources = (lab.node(name)["host"] for name in ("backup-1", "backup-2", "backup-3", "merge-1"))
        for source in sources:
            lab.inside("nft", f"add rule ip faults cuts ip saddr {source} ip daddr {victim} meta length > 1500 drop")
        lab.start("backup-1")
        assert within(30, lambda: lab.entries()["backup-1"]["state"] != "down")
        yield lab


def test_an_empty_backup_that_gets_no_large_packets_is_named_and_loses_its_files(tmp_path):
    with backup_behind_links_that_drop_large_packets(tmp_path, lost=slice(None)) as lab:
        assert within(40, lambda: lab.entries()["backup-1"]["file_capacity"] == 0), lab.summary()
        assert lab.entries()["backup-1"]["ailment"]
        lab.wait_status(lambda status: status["shards"]["fully_copied"] == 8)
