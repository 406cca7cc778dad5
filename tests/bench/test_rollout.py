"""The bench against a real cluster."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.cluster import Cluster, tercet

EVERY_OP = "--ops=set=40,del=4,ifnewer=4,incr=4,mset,multi,get=8,get-hot,get-absent,mget,scan,range=0.2"


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster", shards=16, settings={"memtable_bytes": "1MiB", "top_bytes": "2MiB"}) as started:
        yield started


def bench(cluster, *flags):
    return json.loads(cluster.run("bench", "--json", "--threads=2", *flags).stdout)


@pytest.mark.parametrize("mix, meters", [("state", 1000), ("history", 24), ("large", 24)])
def test_what_was_acknowledged_outlives_every_process(cluster, tmp_path, mix, meters):
    state = f"--state={tmp_path / 'state'}"
    total = bench(cluster, state, f"--mix={mix}", f"--meters={meters}", EVERY_OP, "--rate=500", "--duration=3s",
                  "--surge=contiguous")["total"]
    assert total["writes_per_core_second"] > 0 and "debt_bytes" in total["debts"]
    assert set(total["cpu_seconds"]) == {"write", "merge", "backup", "control", "etcd"}

    cluster.stop()
    cluster.up().wait_settled()
    read_back = bench(cluster, state, "--verify-only", "--expect-backups=2")["read_back"]
    assert read_back["scan"]["keys"] == meters * 50
    assert read_back["backup_scan"]["keys"] == 2 * meters * 50


def test_it_carries_on_when_the_first_owner_dies(cluster):
    with ThreadPoolExecutor() as pool:
        running = pool.submit(bench, cluster, "--meters=1000", EVERY_OP, "--rate=2000", "--duration=8s")
        cluster.wait_status(lambda status: status["reads_per_second"] > 0, what="the load")
        cluster.kill("write-1")
        result = running.result()
    assert result["timeline"][-1]["write"]["done"] > 0
    assert result["read_back"]["scan"]["keys"] == 1000 * 50


def test_parts_add_up(cluster, tmp_path):
    flags = ["--meters=400", EVERY_OP, "--rate=1000", "--duration=2s", f"--start-at={int(time.time()) + 6}"]
    with ThreadPoolExecutor() as pool:
        parts = list(pool.map(lambda part: bench(cluster, f"--part={part}/2", *flags), (1, 2)))
    for index, part in enumerate(parts):
        (tmp_path / f"{index}.json").write_text(json.dumps(part))
    merged = json.loads(tercet("bench", "--json", f"--merge={tmp_path}/0.json,{tmp_path}/1.json").stdout)
    assert merged["total"]["write"]["done"] == sum(part["total"]["write"]["done"] for part in parts)
    assert merged["read_back"]["scan"]["keys"] == 400 * 50


def test_backups_cannot_be_counted_through_a_gateway(tmp_path):
    with Cluster(tmp_path / "cluster", shards=1, gateway=1) as cluster:
        done = cluster.run("bench", "--meters=10", "--duration=1s", "--expect-backups=2", check=False, timeout=30)
        assert done.returncode == 2 and "--through nodes" in done.stderr
