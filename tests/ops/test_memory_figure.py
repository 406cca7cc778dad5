"""Nodes that are given one figure for their memory."""

from pathlib import Path

from ops.test_etcd import running
from support.cluster import Cluster, reserve_ports, wait_until

MIB = 1 << 20


def test_nodes_keep_to_the_figure_in_debt_and_status_says_that_tops_spill(tmp_path):
    with Cluster(tmp_path / "cluster", {"hand_off_after": "1h"}, shards=4, write=1, merge=1, backup=1,
                 memory="256MiB") as cluster:
        cluster.run("bench", "--mix=large", "--meters=600", "--ops=set", "--connections=4", "--depth=8", "--threads=1",
                    "--duration=1s", "--no-read-back")
        status = cluster.wait_status(lambda status: len(status["sizing"]["tops_spill_on"]) == 2)
        assert status["debt_bytes"] > 256 * MIB
        assert "Tops spill to disk on write-1 and others" in cluster.run("status").stdout
        for name in ("write-1", "backup-1"):
            assert 0 < cluster.resident_bytes(name, peak=True) <= 256 * MIB, name


def test_a_local_cluster_remembers_its_figure_and_refuses_one_that_can_not_work(tmp_path):
    with Cluster(tmp_path / "cluster", shards=4, write=1, merge=1, backup=1, memory="2GiB") as cluster:
        refused = cluster.run("local", "up", "--memory=1GiB", "--set=memtable_bytes=1GiB", check=False)
        assert refused.returncode == 2 and "write-1: --memory is 1 GiB, but" in refused.stderr
        added = cluster.add("write")
        assert "limited to 2 GiB, so cache_bytes is 256 MiB and memtable_bytes is 760 MiB" in Path(
            cluster.node(added)["log"]).read_text()


def test_the_nodes_of_a_machine_divide_its_figure(tmp_path):
    (tmp_path / "tercet.toml").write_text('memory = "2GiB"\nmachine_nodes = "write=3,backup=1"\n')
    port, claim = reserve_ports()
    with claim, running(tmp_path / "log", "node", "--role=write", f"--data={tmp_path}/data", "--allow-volatile-data",
                        f"--listen=127.0.0.1:{port}", f"--control=127.0.0.1:{port + 1}",
                        f"--config={tmp_path}/tercet.toml"):
        wait_until(lambda: "its memory is limited to 512 MiB" in (tmp_path / "log").read_text(), what="its share")
