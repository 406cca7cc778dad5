"""`tercet local`, `status` and `remove`, on real processes."""

import json
import os
import shutil
import signal
import socket
import subprocess

import pytest
from redis.cluster import RedisCluster

from support.cluster import TERCET, Cluster, tercet, wait_until


@pytest.fixture
def planned(tmp_path):
    """A cluster that is not started yet, in a folder whose name needs quoting."""
    cluster = Cluster(tmp_path / "my cluster; $HOME", shards=8)
    yield cluster
    cluster.print_logs()
    cluster.down()


@pytest.fixture
def cluster(planned):
    planned.up().wait_settled()
    return planned


def pids(cluster):
    return {node["name"]: node["pid"] for node in cluster.nodes()}


def failure(cluster, *arguments, **options):
    done = cluster.run(*arguments, check=False, **options)
    assert done.returncode == 1
    return done.stderr


def test_each_process_is_a_machine_of_its_own(cluster):
    nodes = cluster.nodes()
    assert [node["name"] for node in nodes] == [
        "write-1", "write-2", "merge-1", "merge-2", "backup-1", "backup-2", "control-1", "etcd-1"]
    assert (nodes[0]["host"], nodes[0]["port"]) == ("127.0.0.1", cluster.port)
    assert len({node["host"] for node in nodes}) == len({os.getsid(node["pid"]) for node in nodes}) == len(nodes)
    assert (cluster.dir / "secret").stat().st_mode & 0o077 == 0
    text = cluster.run("status").stdout
    assert text.startswith("Healthy: 8 of 8 shards serve") and "backup-2" in text


def test_up_restarts_only_what_has_stopped_and_remembers_its_options(cluster):
    cluster.kill("merge-1")
    cluster.start("merge-1", settings={"merge_threads": 3})
    before = pids(cluster)
    cluster.kill("merge-1")
    cluster.run("local", "up")
    after = pids(cluster)
    assert [name for name in before if before[name] != after[name]] == ["merge-1"]
    with open(f"/proc/{after['merge-1']}/cmdline") as command:
        assert "merge_threads=3" in command.read()
    assert "for good" in failure(cluster, "local", "up", "--shards=16")


def test_variables_meant_for_another_etcd_are_not_passed_on(tmp_path, monkeypatch):
    monkeypatch.setenv("ETCD_NAME", "other")
    monkeypatch.setenv("ETCDCTL_DIAL_TIMEOUT", "5s")
    with Cluster(tmp_path / "cluster", shards=8, control=3) as cluster:
        cluster.kill("etcd-2")
        shutil.rmtree(cluster.node("etcd-2")["data_dir"])
        cluster.start("etcd-2")
        cluster.wait_healthy()


def test_down_spares_a_stranger_with_a_reused_pid(cluster):
    cluster.kill("merge-2")
    cluster.pause("write-2")
    with subprocess.Popen(["sleep", "60"]) as stranger:
        layout = json.loads((cluster.dir / "cluster.json").read_text())
        next(each for each in layout["members"] if each["name"] == "merge-2")["child"]["pid"] = stranger.pid
        (cluster.dir / "cluster.json").write_text(json.dumps(layout))
        cluster.stop()
        assert stranger.poll() is None
        stranger.kill()
    for node in cluster.nodes():
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection((node["host"], node["port"]))


def test_add_and_remove(cluster):
    assert cluster.add("merge") == "merge-3"
    cluster.run("remove", "merge-3")
    assert "merge-3" not in pids(cluster)
    assert cluster.add("merge") == "merge-4"
    assert "merge-9" in failure(cluster, "remove", "merge-9")
    assert "did you mean 'merge-1'" in failure(cluster, "local", "start", "merge1")


def test_sigterm_ends_a_node_by_itself(cluster):
    cluster.kill("write-2", signal.SIGTERM)
    cluster.start("write-2")
    assert cluster.wait_settled()["shards"]["serving"] == 8


def damage(folder):
    for log in folder.glob("member/wal/*.wal"):
        log.write_bytes(b"\xff" * 4096)


@pytest.mark.parametrize("harm", [shutil.rmtree, damage])
def test_a_lone_etcd_that_lost_its_data_starts_afresh(cluster, harm):
    RedisCluster(cluster.host, cluster.port).set("kept", "1")
    cluster.kill("etcd-1")
    harm(cluster.dir / "etcd-1")
    cluster.start("etcd-1")
    cluster.kill("write-1")
    cluster.up().wait_settled()
    assert RedisCluster(cluster.host, cluster.port).get("kept") == b"1"


def test_an_etcd_member_on_an_old_folder_gets_a_new_identity(tmp_path):
    def identities():
        first = cluster.node("etcd-1")
        command = ["etcdctl", f"--endpoints={first['host']}:{first['port']}", "member", "list", "-w", "json"]
        members = json.loads(subprocess.check_output(command))["members"]
        return {member["peerURLs"][0]: member["ID"] for member in members}

    with Cluster(tmp_path / "cluster", shards=8, control=3) as cluster:
        before = identities()
        folder = cluster.dir / "etcd-3"
        cluster.kill("etcd-3")
        shutil.copytree(folder, tmp_path / "old")
        cluster.start("etcd-3")
        once = identities()
        assert len(set(once.items()) - set(before.items())) == 1

        cluster.stop()
        shutil.rmtree(folder)
        (tmp_path / "old").rename(folder)
        cluster.up()
        assert len(set(identities().items()) - set(once.items())) == 1


def test_a_port_in_use_starts_nothing(planned):
    with socket.create_server(("127.0.0.1", planned.port)):
        said = failure(planned, "local", "up", "--port", planned.port)
    assert f"127.0.0.1:{planned.port}" in said and "--port" in said
    assert not list(planned.dir.iterdir())


def test_a_missing_etcd_names_its_package(planned):
    assert "etcd-server" in failure(planned, "local", "up", "--port", planned.port, env={"PATH": "/nonexistent"})


def test_a_process_that_dies_shows_its_last_words(cluster):
    cluster.kill("merge-1")
    squatter = [TERCET, "node", "--role=merge", f"--data={cluster.dir}/merge-1",
                f"--listen=127.0.0.1:{cluster.port + 50}", f"--control=127.0.0.1:{cluster.port + 51}"]
    with subprocess.Popen(squatter) as process:
        try:
            wait_until(lambda: accepts(cluster.port + 50))
            said = failure(cluster, "local", "up")
        finally:
            process.kill()
    assert "merge-1 has stopped" in said and "in use" in said


def accepts(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


def test_listening_beyond_loopback_needs_credentials(planned, tmp_path):
    (tmp_path / "secret").write_text("words\n")
    listen, nobody = f"--listen=0.0.0.0:{planned.port}", f"127.0.0.1:{planned.port + 1}"
    data = f"--data={tmp_path}/data"
    node = ["node", "--role=write", data, listen, f"--control={nobody}"]
    for arguments, flag in [(node, "--secret-file"), ([*node, f"--secret-file={tmp_path}/secret"], "--password-file"),
                            (["control", data, listen, f"--etcd=http://{nobody}"], "--secret-file")]:
        assert f"give {flag}" in tercet(*arguments, check=False, timeout=10).stderr


def test_a_folder_that_has_served_gets_a_new_cluster_only_on_an_order(tmp_path):
    with Cluster(tmp_path / "cluster", shards=4, write=1, merge=1, backup=1) as cluster:
        first = cluster.status()["cluster_id"]
        assert first in cluster.run("create").stdout
        cluster.stop()
        for node in cluster.nodes():
            shutil.rmtree(node["data_dir"])
        assert cluster.run("local", "up", "--timeout=3s", check=False).returncode == 1
        cluster.wait_status(lambda status: "tercet create" in json.dumps(status), what="the advice")
        assert "is created" in cluster.run("create").stdout
        assert cluster.wait_settled()["cluster_id"] != first


def test_the_standing_order_of_earlier_releases_is_refused_with_the_step_that_replaces_it(tmp_path):
    (tmp_path / "old.toml").write_text("expected_nodes = 6\n")
    control = ["control", f"--data={tmp_path}/data", "--listen=127.0.0.1:1", "--etcd=http://127.0.0.1:1"]
    for order in "--expected-nodes=6", f"--config={tmp_path}/old.toml":
        assert "tercet create --nodes N" in tercet(*control, order, check=False, timeout=10).stderr
    assert "expected-nodes" not in tercet("control", "--help").stdout


def test_commands_on_a_copy_of_the_folder_leave_the_original_alone(tmp_path):
    with Cluster(tmp_path / "cluster", shards=4, write=2, merge=1, backup=2) as cluster:
        copy = tmp_path / "copy"
        copy.mkdir()
        for name in ("cluster.json", "secret"):
            shutil.copy(cluster.dir / name, copy)
        assert tercet("local", "add", "write", "--dir", copy, check=False).returncode == 1
        assert "is a copy" in tercet("remove", "backup-2", "--dir", copy, check=False).stderr
        tercet("local", "down", "--dir", copy)
        assert {node["state"] for node in cluster.status()["nodes"]} == {"up"}


def test_status_says_that_zones_are_unknown_until_one_is_named(tmp_path):
    with Cluster(tmp_path / "cluster", shards=4, write=1, merge=1, backup=1) as cluster:
        assert "Zones       unknown" in cluster.run("status").stdout
        cluster.run("local", "up", "--zones=3")
        wait_until(lambda: "Zones       3" in cluster.run("status", check=False).stdout)


def test_the_help_gives_each_commands_own_default_for_shards():
    assert "A power of two. Default: 64." in tercet("local", "up", "--help").stdout
    assert "fixed for good. Default: 256." in tercet("control", "--help").stdout
