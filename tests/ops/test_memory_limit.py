"""Nodes under a limit on memory below their defaults. The control group is a mock, so nothing is killed."""

import os
from pathlib import Path

from support.isolated import IsolatedCluster

LIMIT = 256 << 20


def limited(tmp_path):
    cluster = IsolatedCluster(tmp_path / "cluster", shards=4, write=1, merge=1, backup=1)
    cluster.inside("sh", "-ec", f"mount -t tmpfs none /sys/fs/cgroup; echo {LIMIT} > /sys/fs/cgroup/memory.max")
    return cluster


def test_nodes_fit_their_budgets_to_the_limit(tmp_path):
    with limited(tmp_path) as cluster:
        cluster.run("bench", "--mix=large", "--meters=4000", "--ops=set", "--connections=4", "--depth=8",
                    "--threads=1", "--duration=4s", "--no-read-back")
        (tmp_path / "huge").write_bytes(os.urandom(15 << 20))
        cli = f"redis-cli -h {cluster.host} -p {cluster.port}"
        client = f"for _ in $(seq 6); do {cli} -x set $key < huge; {cli} get $key | wc -c; done >> replies"
        cluster.inside("sh", "-c", f"cd {tmp_path}; for key in $(seq 16); do {client} & done; wait")
        assert {"OK", str((15 << 20) + 1)} <= set((tmp_path / "replies").read_text().split())
        for name in ("write-1", "merge-1", "backup-1"):
            assert "its memory is limited to 256 MiB, so" in Path(cluster.node(name)["log"]).read_text()
            assert 0 < cluster.resident_bytes(name, peak=True) <= LIMIT, name


def test_scans_of_huge_values_across_shards_keep_to_the_limit(tmp_path):
    with limited(tmp_path) as cluster:
        (tmp_path / "huge").write_bytes(os.urandom(15 << 20))
        cli = f"redis-cli -h {cluster.host} -p {cluster.port}"
        cluster.inside("sh", "-c", f"cd {tmp_path}; for key in 1 2 3; do {cli} -x set $key < huge; done")
        cluster.inside("sh", "-c", f"for _ in $(seq 16); do {cli} range 0 9 limit 2 | wc -c & done; wait")
        cluster.inside("sh", "-c", f"{cli} range 0 9 limit 1 > {tmp_path}/page")
        assert (tmp_path / "page").stat().st_size > 15 << 20
        assert 0 < cluster.resident_bytes("write-1", peak=True) <= LIMIT
