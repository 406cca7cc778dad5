"""TLS between real processes, and what a stranger or an eavesdropper can learn."""

import os
import shutil
import socket
import ssl
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from ops.watch import load, log_of, metric
from support.cluster import PORTS_PER_CLUSTER, Cluster, tercet, wait_until
from support.needs import need


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("tls") / "cluster", shards=8, control=3, tls=True) as started:
        yield started


def redis_cli(cluster, *words):
    tls = ["--tls", "--cacert", cluster.ca_file] if cluster.ca_file else []
    return subprocess.check_output(["redis-cli", "-c", "-p", str(cluster.port), *tls, *words], text=True, timeout=60)


def status_by_flags(cluster, *flags):
    control = cluster.node("control-1")
    return tercet("status", "--control", f"{control['host']}:{control['port']}", "--secret-file",
                  cluster.dir / "secret", *flags, check=False)


def served_certificate(node):
    return ssl.PEM_cert_to_DER_cert(ssl.get_server_certificate((node["host"], node["port"]), timeout=30))


def test_admin_commands_need_the_authority(cluster, tmp_path):
    stranger = tmp_path / "stranger.pem"
    subprocess.run(["openssl", "req", "-x509", "-noenc", "-subj", "/CN=stranger", "-keyout", tmp_path / "key", "-out",
                    stranger], check=True, capture_output=True)
    assert "8 of 8 shards serve" in status_by_flags(cluster, "--tls-ca-file", cluster.ca_file).stdout
    assert "certificate was refused" in status_by_flags(cluster, "--tls-ca-file", stranger).stderr
    assert "TLS is on at both ends or at neither" in status_by_flags(cluster).stderr


def test_a_plain_client_is_told_to_use_tls(cluster):
    with socket.create_connection((cluster.host, cluster.port), timeout=30) as client:
        client.sendall(b"PING\r\n")
        assert client.recv(200).startswith(b"-ERR this port needs TLS")


def test_cluster_shards_names_the_ports_as_tls_ports(cluster):
    words = redis_cli(cluster, "CLUSTER", "SHARDS").split()
    assert "tls-port" in words and "port" not in words


def test_an_etcd_member_is_replaced_over_tls(cluster):
    cluster.kill("etcd-2")
    shutil.rmtree(cluster.node("etcd-2")["data_dir"])
    cluster.start("etcd-2")
    cluster.kill("etcd-1")
    cluster.add("merge")
    cluster.wait_status(lambda status: status["healthy"] and all(node["shards"] for node in status["nodes"]))
    cluster.start("etcd-1")


def test_certificates_change_under_load_and_a_bad_one_changes_nothing(cluster):
    tls = cluster.dir / "tls"
    processes = [node for node in cluster.nodes() if node["role"] != "etcd"]
    cluster.wait_settled()
    with load(cluster) as report:
        for node in processes:
            cert, key = tls / f"{node['name']}.pem", tls / f"{node['name']}.key"
            old = served_certificate(node)
            subprocess.run(["openssl", "req", "-x509", "-noenc", "-subj", "/CN=renewed", "-CA", tls / "ca.pem",
                            "-CAkey", tls / "ca.key", "-addext", f"subjectAltName=IP:{node['host']}", "-keyout", key,
                            "-out", cert], check=True, capture_output=True)
            node["new"] = ssl.PEM_cert_to_DER_cert(cert.read_text())
            assert node["new"] != old
        wait_until(lambda: all(served_certificate(node) == node["new"] for node in processes), what="new certificates")

        failures = 'tercet_events_total{event="tls.reload_failed"}'
        before = metric(cluster, "write-1", failures)
        (tls / "write-1.pem").write_text("not a certificate")
        wait_until(lambda: metric(cluster, "write-1", failures) > before, what="the bad file to be noticed")
        assert served_certificate(processes[0]) == processes[0]["new"]
        assert "keeping the old TLS files" in log_of(cluster, "write-1")
    assert report["ok"] and report["total"]["errors"].keys() <= {"MOVED"}
    assert all(node["pid"] == cluster.node(node["name"])["pid"] for node in processes)


@contextmanager
def capture(first_port, path):
    ports = f"tcp portrange {first_port}-{first_port + PORTS_PER_CLUSTER - 1}"
    command = ["tcpdump", "-i", "lo", "-B", "131072", "-U", "-w", "-", ports]
    with open(path, "wb") as file, subprocess.Popen(command, stdout=file, stderr=subprocess.PIPE, text=True) as dump:
        try:
            assert "listening" in dump.stderr.readline()
            yield
            with socket.create_connection(("127.0.0.1", first_port), timeout=30) as last:
                last.sendall(b"ECHO end-of-capture\r\n")
                wait_until(lambda: b"end-of-capture" in path.read_bytes(), what="the capture to catch up")
        finally:
            dump.terminate()
        assert "\n0 packets dropped by kernel" in dump.stderr.read()


@pytest.mark.parametrize("tls", [False, True], ids=["plain", "tls"])
def test_the_secret_is_in_no_packet_log_page_or_command_line(tmp_path, tls):
    need(os.geteuid() == 0, "root, to capture packets")
    cluster = Cluster(tmp_path / "cluster", shards=4, tls=tls)
    try:
        with capture(cluster.port, tmp_path / "packets"):
            cluster.up()
            assert redis_cli(cluster, "SET", "key", "a-meter-reading") == "OK\n"
            cluster.run("remove", cluster.add("backup"))
            (tmp_path / "wrong").write_text("a-mistyped-secret")
            control = cluster.node("control-1")
            refused = tercet("status", "--control", f"{control['host']}:{control['port']}", "--secret-file",
                             tmp_path / "wrong", *["--tls-ca-file", cluster.ca_file] * tls, check=False)
            assert "the secrets differ" in refused.stderr
            shown = [refused.stderr, cluster.page("control-1", "status.json"), cluster.run("status", "--json").stdout]
            for node in cluster.nodes():
                shown += [log_of(cluster, node["name"]), Path(f"/proc/{node['pid']}/cmdline").read_text()]
                shown += [cluster.page(node["name"], "metrics")] if node["role"] != "etcd" else []
        packets = (tmp_path / "packets").read_bytes()
        for telltale in (b"a-meter-reading", b"\xf7TERCET\n", b"POST /v3/"):
            assert (telltale in packets) == (not tls)
        secret = (cluster.dir / "secret").read_text().strip()
        everything = packets + "".join(shown).encode()
        for form in (secret.encode(), bytes.fromhex(secret), b"a-mistyped-secret"):
            assert everything.count(form) == 0
    finally:
        cluster.down()


def test_only_the_holder_of_the_secret_sees_keys(tmp_path):
    with Cluster(tmp_path / "cluster", shards=4) as cluster:
        command = ["redis-cli", "-c", "-p", str(cluster.port), "-r", "1000000", "INCR", "{private-meter}:reading"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as writer:
            try:
                cluster.wait_status(lambda status: "private-meter" in str(status["hottest_tags"]), what="a hot tag")
                pages = [cluster.page("control-1", path) for path in ("", "status.json", "health")]
                pages += [cluster.page(node["name"], "metrics") for node in cluster.nodes() if node["role"] != "etcd"]
            finally:
                writer.kill()
        assert "private-meter" not in "".join(pages)


def test_what_a_node_is_given_allows_looks_and_no_order(tmp_path):
    with Cluster(tmp_path / "cluster", shards=1, backup=3) as cluster:
        for name in ("secret", "admins.pem"):
            (tmp_path / name).write_bytes((cluster.dir / name).read_bytes())
        leaked = cluster.reach(tmp_path / "secret")
        cluster.run("archive", "start", "--to", tmp_path / "history")
        for order in (["remove", "backup-3"], ["remove", "backup-3", "--cancel"], ["salvage", "--accept-loss"],
                      ["config", "set", "least_zones=1"], ["archive", "stop"], ["purge"], ["upgrade"], ["create"],
                      ["confirm-time"], ["confirm-nodes"], ["confirm-erased", "backup-3"], ["demote"]):
            refused = tercet(*order, *leaked, check=False)
            assert refused.returncode == 1 and "needs an admin key" in refused.stderr, order
        for order in (["archive", "start"], ["snapshot", "create"]):
            assert "needs an admin key" in tercet(*order, "--to", tmp_path / "other", *leaked, check=False).stderr
            assert not (tmp_path / "other").exists(), order
        for look in (["status"], ["config", "get"], ["verify"]):
            tercet(*look, *leaked)
        assert cluster.status()["restore"] is None
        removal = ["remove", "backup-3", *leaked, "--admin-key-file"]
        assert "not a private key" in tercet(*removal, tmp_path / "admins.pem", check=False).stderr

        key = tmp_path / "next.key"
        subprocess.run(["openssl", "genpkey", "-algorithm", "ed25519", "-out", key], check=True)
        assert "not in the cluster's --admins-file" in tercet(*removal, key, check=False).stderr
        subprocess.run(["openssl", "pkey", "-in", key, "-pubout", "-out", cluster.dir / "admins.pem"], check=True)
        wait_until(lambda: "--admins-file" in cluster.run("upgrade", check=False).stderr, what="the old key's refusal")
        assert "is removed" in tercet(*removal, key).stdout
