"""The operator's scripts, with loopback addresses for hosts and a stand-in for ssh that gives each its own folder."""
import json
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from support.cluster import TERCET, reserve_ports, wait_until

ROOT = Path(__file__).parents[2]
HOSTS = """
127.0.9.1 control
127.0.9.2 write 2  # two nodes
127.0.9.3 write
127.0.9.4 merge
127.0.9.5 backup
127.0.9.6 load
127.0.9.7 load
"""


@pytest.fixture
def fleet(tmp_path):
    (tmp_path / "hosts").write_text(HOSTS)
    (tmp_path / "ssh").write_text('mkdir -p "remote/$1" && cd "remote/$1" && exec bash -c "$2"\n')
    (tmp_path / "tercet").symlink_to(TERCET)
    (tmp_path / "etcd").symlink_to(shutil.which("etcd"))
    for name in "secret", "password":
        (tmp_path / name).write_text(f"a {name} that is long enough for this test\n")
    port, claim = reserve_ports()

    def run(*words):
        options = ["--hosts", "hosts", "--home", "my home", "--data", "data", "--port", str(port + 3)]
        return subprocess.run([ROOT / "deploy/cluster.sh", *options, "--ssh", "sh ssh", *words], cwd=tmp_path,
                              capture_output=True, text=True, timeout=120)

    with claim:
        yield run
        (tmp_path / "hosts").write_text(HOSTS)
        run("down")


def succeeded(done):
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_starts_loads_sums_up_and_restarts(fleet, tmp_path):
    def healthy():
        return json.loads(fleet("tercet", "status", "--json").stdout or "{}").get("healthy")

    succeeded(fleet("install", ".", "."))
    for _ in range(2):
        succeeded(fleet("up", "16", "--set", "memtable_bytes=8MiB", "--set", "direct_clients=true"))
    wait_until(healthy)
    load = ["--meters", "400", "--parts-by-slot", "--threads", "1", "--state", "keys"]
    succeeded(fleet("load", "first", "8", *load, "--rate", "2k", "--duration", "3s"))
    succeeded(fleet("down"))
    assert not healthy()
    succeeded(fleet("up", "16"))
    wait_until(healthy)
    succeeded(fleet("--through", "nodes", "load", "again", "1", *load, "--verify-only"))
    succeeded(fleet("fetch", "results"))

    summing = [sys.executable, ROOT / "benchmarks/fleet_summary.py", TERCET, tmp_path / "results", "first"]
    summary = json.loads(succeeded(subprocess.run(summing, capture_output=True, text=True)))
    assert summary["ok"] and summary["parts"] == 2
    assert 394 <= summary["read_back"]["scan"] <= 400  # A part leaves out up to three meters.
    assert summary["windows"]["all"]["usage"]["write"]["processes"] == 3
    assert summary["windows"]["all"]["usage"]["gateway"]["processes"] == 2
    baseline = summary["windows"]["all"]["baseline"]
    assert 0 < baseline["round_trip_ms"]["p50"] < baseline["lone_write_ms"]["p50"]


def test_orders_a_cluster_once_and_never_again(fleet, tmp_path):
    succeeded(fleet("install", ".", "."))
    assert fleet("up", "4", "--set", "memtable_bites=1MiB").returncode == 1
    assert "is created" in succeeded(fleet("up", "4"))
    succeeded(fleet("down"))
    for data in tmp_path.glob("remote/*/data"):  # As if no host had mounted its disk.
        shutil.rmtree(data)
    assert "is created" not in succeeded(fleet("up", "4"))
    wait_until(lambda: "tercet create" in fleet("tercet", "status", "--json").stdout)


def test_a_creation_by_hand_ends_the_order(fleet, tmp_path):
    succeeded(fleet("install", ".", "."))
    program, = tmp_path.glob("remote/127.0.9.3/**/tercet")
    program.chmod(0o644)
    assert fleet("up", "4").returncode == 1
    assert "is created" in succeeded(fleet("tercet", "create"))
    program.chmod(0o755)
    succeeded(fleet("down"))
    for data in tmp_path.glob("remote/*/data"):
        shutil.rmtree(data)
    assert "is created" not in succeeded(fleet("up", "4"))


def test_names_a_mistake(fleet, tmp_path):
    succeeded(fleet("install", ".", "."))
    assert "memtable_bites" in fleet("up", "16", "--set", "memtable_bites=1MiB").stderr
    (tmp_path / "hosts").write_text(HOSTS + "127.0.9.8 writer\n")
    assert "'127.0.9.8 writer" in fleet("up", "16").stderr


@pytest.mark.parametrize("path", ["deploy/host.sh", "docs/deployment.md", "src/cli/local/etcd.cc"])
def test_every_way_to_start_etcd_has_pre_vote(path):
    """Without it, a member that returns from a cut deposes etcd's leader."""
    text = (ROOT / path).read_text()
    assert "--pre-vote" in text or "ETCD_PRE_VOTE=true" in text
