"""A controller and its etcd: whom it trusts, what it shows, and whose etcd it is."""

import json
import subprocess
import urllib.error
import urllib.request
from contextlib import ExitStack, contextmanager

import pytest

from ops.watch import log_of, metric
from support.cluster import TERCET, Cluster, tercet, wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("etcd") / "cluster", shards=4, tls=True) as started:
        yield started


@contextmanager
def running(log, *arguments, **options):
    with open(log, "a") as out, subprocess.Popen([TERCET, *map(str, arguments)], stderr=out, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@pytest.mark.parametrize("flag, url", [
    ("--etcd", "http://root:hunter2@{}"), ("--etcd", "root:hunter2@{}"), ("--etcd", "http://root:hunter2,x@{}"),
    ("--etcd", "http://root:hunter2@{},"), ("--etcd", "http://root:hunter2/x@{}/v3"), ("--etcd", "{}?password=hunter2"),
    ("--advertise", "root:hunter2@{}"), ("--log-level", "http://root:hunter2@{}")])
def test_a_password_in_a_url_is_refused_and_never_shown(cluster, tmp_path, flag, url):
    etcd, listen = (f"{cluster.host}:{cluster.port + offset}" for offset in (91, 92))
    done = tercet("control", "--etcd", etcd, flag, url.format(etcd), "--listen", listen, "--data", tmp_path,
                  check=False, timeout=10)
    assert done.returncode != 0 and done.stderr and "hunter2" not in done.stdout + done.stderr


def test_certificates_for_an_etcd_without_tls_are_refused(cluster, tmp_path):
    etcd, listen = (f"{cluster.host}:{cluster.port + offset}" for offset in (91, 92))
    done = tercet("control", "--etcd", f"http://{etcd}", "--etcd-ca-file", cluster.ca_file, "--listen", listen,
                  "--data", tmp_path, check=False, timeout=10)
    assert done.returncode == 2 and "https://" in done.stderr


@pytest.mark.parametrize("given", [["ca"], ["cert", "key"]], ids="+".join)
def test_etcd_flags_that_are_left_out_come_from_the_tls_flags(cluster, tmp_path, given):
    """This etcd has a private authority, and asks for a certificate."""
    tls = cluster.dir / "tls"
    files = {"ca": tls / "ca.pem", "cert": tls / "control-1.pem", "key": tls / "control-1.key"}
    flags = [f"--tls-{kind}-file={path}" for kind, path in files.items()]
    flags += [f"--etcd-{kind}-file={files[kind]}" for kind in given]
    address = f"{cluster.node('control-1')['host']}:{cluster.port + 93}"
    with running(tmp_path / "log", "control", "--etcd", cluster.url("etcd-1"), "--listen", address, "--data",
                 tmp_path / "data", "--secret-file", cluster.dir / "secret", *flags):
        wait_until(lambda: (tmp_path / "data/controller/cluster").exists(), 20, "it to read its cluster from etcd")


def health(address):
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}/health", timeout=30):
            return "ok"
    except urllib.error.HTTPError as refusal:
        return refusal.read().decode()
    except OSError:
        return ""


def test_a_second_cluster_on_the_same_etcd_is_refused(tmp_path):
    with Cluster(tmp_path / "first", shards=4, write=1, merge=1, backup=1) as first, ExitStack() as second:
        (tmp_path / "secret").write_text("the second cluster's secret")
        secret, address = ["--secret-file", tmp_path / "secret"], f"{first.host}:{first.port + 90}"
        second.enter_context(running(tmp_path / "log", "control", "--etcd", first.url("etcd-1"), "--listen", address,
                                     "--data", tmp_path / "control", *secret))
        # More than the first has, which is what lets a controller take over from a leader that nodes can't reach.
        for i, role in enumerate(["write", "write", "merge", "backup", "backup"]):
            second.enter_context(running(
                tmp_path / f"{i}.log", "node", "--role", role, "--machine", i, "--data", tmp_path / str(i),
                "--listen", f"{first.host}:{first.port + 91 + i}", "--control", address, *secret))

        cure = "give each cluster an etcd of its own"
        wait_until(lambda: cure in health(address), 20, "the refusal")
        wait_until(lambda: cure in (tmp_path / "0.log").read_text(), what="a node to pass it on")
        assert cure in tercet("status", "--control", address, *secret, check=False).stderr
        assert cure in (tmp_path / "log").read_text()
        assert "more nodes can reach" not in log_of(first, "control-1")

        cluster_id = first.status()["cluster_id"]
        first.kill("control-1")
        first.start("control-1")
        assert first.wait_settled()["cluster_id"] == cluster_id
        assert cure in health(address) and not (tmp_path / "control/controller/cluster").exists()


def test_a_full_etcds_refusals_are_logged_and_counted(tmp_path):
    with Cluster(tmp_path / "cluster", shards=4) as cluster:
        alarm = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": "1"}
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        opener.open(cluster.url("etcd-1", "v3/maintenance/alarm"), json.dumps(alarm).encode(), 30).close()
        cluster.add("merge")
        wait_until(lambda: metric(cluster, "control-1", "tercet_controller_etcd_refusals_total") > 5, what="refusals")
        assert 1 <= log_of(cluster, "control-1").count("kv/txn: etcd is full") <= 3


def test_status_says_so_while_etcd_would_refuse_the_controllers_new_certificate(tmp_path):
    def certify(path, *flags):
        subprocess.run(["openssl", "req", "-x509", "-noenc", "-subj", f"/CN={path.name}", "-keyout", f"{path}.key",
                        "-out", f"{path}.pem", *flags], check=True, capture_output=True)

    with Cluster(tmp_path / "cluster", merge=1, backup=1, shards=4, tls=True) as cluster:
        tls = cluster.dir / "tls"
        certify(tls / "new")
        with (tls / "ca.pem").open("a") as authorities:
            authorities.write((tls / "new.pem").read_text())
        certify(tls / "control-1", "-CA", tls / "new.pem", "-CAkey", tls / "new.key", "-addext",
                f"subjectAltName=IP:{cluster.node('control-1')['host']}")
        cluster.wait_status(lambda status: status["degraded"] and "takes no new connection" in str(status["troubles"]))
        cluster.kill("etcd-1")
        cluster.start("etcd-1")
        cluster.wait_status(lambda status: "etcd" not in [trouble["kind"] for trouble in status["troubles"]])


def test_two_edits_in_etcd_stop_no_failover(tmp_path):
    with Cluster(tmp_path / "cluster", shards=4, write=3) as cluster:
        cluster.wait_settled()
        etcdctl = ["etcdctl", "--endpoints", cluster.url("etcd-1").rstrip("/")]
        subprocess.run([*etcdctl, "put", "/tercet/state/cluster"], input=b"\xff", check=True)
        subprocess.run([*etcdctl, "del", "--prefix", "/tercet/election/"], check=True)
        cluster.kill("write-1")
        cluster.wait_status(lambda status: status["shards"]["serving"] == 4, timeout=15)
