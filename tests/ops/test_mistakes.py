"""What an operator really types and saves: it works, or the message names the cause and the cure."""

import os
import subprocess

import pytest

from support.cluster import TERCET, Cluster, tercet


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("mistakes") / "cluster", shards=4) as started:
        yield started


def node(cluster, data, port=None):
    listen = f"{cluster.host}:{port or cluster.port + 90}"
    done = tercet("node", "--role=write", "--data", data, "--listen", listen, *cluster.reach(), check=False, timeout=60)
    assert done.returncode == 1
    return done.stderr


@pytest.mark.parametrize("form", ["{}", "{}\r\n", "\ufeff{}\r\n", " {} \n  \n\n"])
def test_a_secret_is_the_same_however_it_was_saved(cluster, tmp_path, form):
    (tmp_path / "secret").write_bytes(form.format((cluster.dir / "secret").read_text().strip()).encode())
    assert "4 of 4 shards serve" in tercet("status", *cluster.reach(tmp_path / "secret")).stdout


@pytest.mark.parametrize("content, words", [("secret".encode("utf-16"), "save it as UTF-8"), (b" \r\n", "is empty")])
def test_an_unusable_secret_is_refused(cluster, tmp_path, content, words):
    (tmp_path / "secret").write_bytes(content)
    assert words in tercet("status", *cluster.reach(tmp_path / "secret"), check=False).stderr


NODE = "node --role=write --data=data --listen=127.0.0.1:1 --control=127.0.0.1:2"
CONTROL = "control --data=data --listen=127.0.0.1:1"


@pytest.mark.parametrize("command, words", [
    (f"{CONTROL} --etcd=ftp://127.0.0.1/path", "is not an etcd URL"),
    (f"{CONTROL} --etcd=http://me:secret@127.0.0.1", "no user name"),
    (f"{CONTROL} --etcd=http://127.0.0.1:2 --etcd-ca-file=secret", "would go unused"),
    (f"{NODE} --read-only-password-file=secret", "needs a --password-file"),
    (f"{NODE} --advertise=0.0.0.0", "not a wildcard"),
    (f"{NODE} --tls-cert-file=secret", "give both files"),
    ("status", "say which cluster"),
    ("local up --dir=data --write=1 --backup=0", "add up to 2 or more"),
])
def test_a_mistake_in_flags_exits_with_the_code_that_the_units_do_not_restart(tmp_path, command, words):
    (tmp_path / "secret").write_text("some words")
    done = tercet(*command.split(), check=False, cwd=tmp_path, timeout=60)
    assert words in done.stderr and done.returncode == 2, done.stderr


def test_a_port_in_use(cluster, tmp_path):
    assert "the port is in use; stop the process" in node(cluster, tmp_path, cluster.port)


def test_a_data_folder_in_use(cluster):
    assert "in use by another process; stop that process" in node(cluster, cluster.node("write-1")["data_dir"])


def test_a_data_folder_of_another_cluster(cluster, tmp_path):
    with Cluster(tmp_path / "other", shards=4, write=3) as other:
        other.stop()
        message = node(cluster, other.node("write-3")["data_dir"])
    assert "belongs to cluster" in message and "use an empty data folder" in message
    assert "If etcd was emptied, keep this folder" in message
    assert cluster.wait_healthy()["shards"]["serving"] == 4


def first_line_with(words, *arguments):
    with subprocess.Popen(["timeout", "60", TERCET, *arguments], stderr=subprocess.PIPE, text=True) as process:
        line = next((line for line in process.stderr if words in line), "")
        process.terminate()
    return line


def test_a_name_in_use(cluster, tmp_path):
    assert "give this one another name" in first_line_with(
        "already running", "node", "--role=merge", "--name=merge-1", "--data", tmp_path, "--listen",
        f"{cluster.host}:{cluster.port + 93}", *cluster.reach())


def test_a_controller_with_nowhere_to_remember_its_cluster(cluster):
    etcd, listen = (f"{cluster.host}:{cluster.port + offset}" for offset in (91, 92))
    done = tercet("control", "--etcd", f"http://{etcd}", "--listen", listen, check=False, timeout=10)
    assert done.returncode == 2 and "--data" in done.stderr


def test_no_etcd_at_the_url(cluster, tmp_path):
    etcd, listen = (f"{cluster.host}:{cluster.port + offset}" for offset in (91, 92))
    line = first_line_with("etcd", "control", "--etcd", f"http://{etcd}", "--listen", listen, "--data", tmp_path)
    assert f"can't reach etcd at {etcd}" in line and "start etcd, or correct --etcd" in line


def test_output_to_a_reader_that_has_gone_ends_quietly(cluster):
    reader, writer = os.pipe()
    os.close(reader)
    done = subprocess.run([TERCET, "status", "--dir", cluster.dir], stdout=writer, stderr=subprocess.PIPE, timeout=60)
    os.close(writer)
    assert (done.returncode, done.stderr) == (1, b"")


def test_up_makes_a_setting_though_an_earlier_up_gave_the_same(tmp_path):
    with Cluster(tmp_path / "cluster", {"keep_versions_for": "30d"}, shards=2) as cluster:
        cluster.run("config", "set", "keep_versions_for=0s")
        cluster.up()
        assert cluster.run("config", "get", "keep_versions_for").stdout.split()[1] == "30d"
