"""The archive on real processes, in a folder and in MinIO: the manual's examples as they are written, and faults."""

import fcntl
import hashlib
import hmac
import json
import os
import shutil
import ssl
import subprocess
import time
from base64 import b64encode
from contextlib import contextmanager
from datetime import datetime, timedelta, timezone
from http.client import HTTPSConnection
from pathlib import Path

import pytest

from ops.machines import blocks
from ops.watch import ROOT
from support.cluster import TERCET, Cluster, reserve_ports, tercet, wait_until
from support.needs import need

ROWS = {f"{{m{n % 30}}}:{n}": {"value": f"value {n}" * (1 + n % 300), "version": str(n + 1)} for n in range(600)}


def read(path):
    return {row.pop("key"): row for row in map(json.loads, Path(path).read_text().splitlines())}


def load(cluster, rows):
    Path("in.jsonl").write_text("".join(json.dumps({"key": key, **row}) + "\n" for key, row in rows.items()))
    cluster.run("import", "in.jsonl")


def export(*arguments):
    tercet("export", "--out=out.jsonl", *arguments)
    return read("out.jsonl")


def refusal(*arguments):
    done = tercet(*arguments, check=False)
    assert done.returncode in (1, 2), done.stdout + done.stderr
    return done.stderr


def listing(*place):
    return json.loads(tercet("snapshot", "list", "--json", *place).stdout)


def follow_manual(*headings, page="archive.md", **variables):
    environment = {**os.environ, "PATH": f"{Path(TERCET).parent}:{os.environ['PATH']}", **variables}
    code = [block for heading in headings for block in blocks(page, heading)]
    script = "\n".join(["trap 'jobs -p | xargs -r kill' EXIT", *code, "wait"])
    subprocess.run(["timeout", "300", "bash", "-euo", "pipefail", "-c", script], env=environment, check=True)


def small_cluster(name="cluster", shards=4):
    return Cluster(Path(name).absolute(), {"hand_off_after": "1s"}, shards=shards)


@pytest.fixture(autouse=True)
def folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    yield
    shutil.rmtree(tmp_path)


def test_the_manuals_examples_work_as_written():
    with small_cluster() as cluster:
        load(cluster, ROWS)
        for heading in ("Start the archive", "Take a snapshot", "Undo a deletion"):
            follow_manual(heading)
        assert read("billing.jsonl") == ROWS
        assert read("lost.jsonl") == {key: row for key, row in ROWS.items() if key.startswith("{m1")}
        assert export("--dir=cluster") == ROWS
        assert "/history, " in cluster.run("status").stdout
        assert cluster.metrics("control-1")["tercet_cluster_archive_on"] == 1


def test_an_export_that_names_no_state_takes_no_snapshot_that_has_later_seconds():
    with small_cluster() as cluster:
        snapshot = cluster.run("snapshot", "create", "--to=history").stdout.split()[-1]
        assert export("--from=history") == {}
        cluster.run("archive", "start", "--to=history")
        load(cluster, ROWS)
        cluster.run("archive", "stop")
    said = refusal("export", "--from=history", "--out=out.jsonl")
    assert "--at latest" in said and snapshot in said
    assert export("--from=history", "--at=latest") == ROWS
    assert export("--from=history", snapshot) == {}


def test_a_later_start_keeps_the_times_that_it_leaves_out():
    with small_cluster() as cluster:
        start = ["archive", "start", "--to=history"]
        assert "kept for 720 h, and a base is taken every 1 h" in cluster.run(*start, "--keep-for=30d").stdout
        assert "kept for 720 h, and a base is taken every 2 h" in cluster.run(*start, "--base-every=2h").stdout
        assert "at most 10000 times" in refusal(*start, "--base-every=1m", "--dir=cluster")
        cluster.run("archive", "stop")
        cluster.run("snapshot", "create", "--to=history")
        assert "kept for 720 h, and a base is taken every 2 h" in cluster.run(*start).stdout


def test_nodes_are_killed_and_no_second_is_missing():
    with small_cluster() as cluster:
        cluster.run("archive", "start", "--to=history", "--base-every=10s", "--keep-for=1h")
        rows, snapshots = {}, {}
        for name in ("backup-1", "write-1"):
            cluster.kill(name)
            rows = {**rows, **{f"{key}:{name}": row for key, row in ROWS.items()}}
            load(cluster, rows)
            snapshots[cluster.run("snapshot", "create", "--to=history").stdout.split()[-1]] = rows
            cluster.start(name)
            cluster.wait_settled()
        cluster.run("archive", "stop")
    assert len(listing("--from=history")["times"]) == 1
    assert listing("--from=history")["snapshots"] == list(snapshots)
    for snapshot, expected in snapshots.items():
        assert export("--from=history", snapshot) == expected
    tercet("snapshot", "verify", "--from=history")


def test_a_place_that_lost_its_label_gets_a_new_one_only_from_its_own_cluster():
    with small_cluster() as cluster, small_cluster("other") as other:
        load(cluster, ROWS)
        snapshot = cluster.run("snapshot", "create", "--to=history").stdout.split()[-1]
        Path("history/tercet-archive").unlink()
        for command in (["archive", "start"], ["snapshot", "create"]):
            assert "put the label back" in refusal(*command, f"--dir={other.dir}", "--to=history")
        assert not Path("history/tercet-archive").exists()
        cluster.run("archive", "start", "--to=history")
    assert export("--from=history", snapshot) == ROWS


def test_deadlines_and_times_are_kept_and_mistakes_and_damage_are_named():
    with small_cluster() as cluster, small_cluster("other") as other:
        rows = {**ROWS, "lasting": {"value": "v", "expires_at_ms": 4_000_000_000_000}}
        load(cluster, {**rows, "brief": {"value": "v", "expires_at_ms": int(time.time() * 1000) + 2000}})
        wait_until(lambda: "brief" not in export("--dir=cluster"), what="a key to expire")
        cluster.run("snapshot", "create", "--to=history/")
        assert cluster.status()["archive"] is None
        assert "holds the archive of cluster" in refusal("archive", "start", "--dir=other", "--to=history")
        foreign = other.run("snapshot", "create", "--to=foreign").stdout.split()[-1]
    assert export("--from=history") == rows
    halves = [export("--from=history", "--slots", slots) for slots in ("0-5000", "5001-16383")]
    assert {**halves[0], **halves[1]} == rows and sum(map(len, halves)) == len(rows)

    last = listing("--from=history")["times"][0]["last"]
    elsewhere = datetime.fromisoformat(last).astimezone(timezone(timedelta(hours=-3, minutes=-30)))
    for spelling in (last.lower(), last.replace("Z", ".000Z"), elsewhere.isoformat(), f"{elsewhere:%F %T %z}"):
        assert last in tercet("export", "--from=history", "--out=out.jsonl", "--at", spelling).stderr
    for wrong, cause in ((last[:-1], "zone"), ("2027-02-30T00:00:00Z", "month"), ("yesterday", "not a time"),
                         (last.replace("Z", ".5Z"), "whole second"), ("2200-01-01T00:00:00Z", f"that can is {last}")):
        assert cause in refusal("export", "--from=history", "--out=new.jsonl", "--at", wrong)
    assert "holds no archive" in refusal("snapshot", "list", "--from=nowhere")
    assert "--from" in refusal("export", "--dir=cluster", "--out=new.jsonl", "--at=latest")
    assert "not a snapshot's id" in refusal("snapshot", "delete", "--from=history", "../tercet-archive")

    shutil.copy(f"foreign/snapshots/{foreign}", "history/snapshots")
    assert f"{foreign} belongs to cluster" in refusal("export", "--from=history", "--out=new.jsonl", foreign)
    tercet("snapshot", "delete", "--from=history", foreign)
    largest = max(Path("history").glob("*/*/*"), key=lambda path: path.stat().st_size * (path.parts[1] != "bases"))
    largest.write_bytes(largest.read_bytes()[:-1])
    assert f"{largest} is damaged" in refusal("snapshot", "verify", "--from=history")
    shutil.rmtree("history/log")
    shutil.rmtree("history/files", ignore_errors=True)
    assert "history/" in refusal("export", "--from=history", "--out=new.jsonl")
    assert not [*Path().glob("new.jsonl*"), *Path().glob("tercet-scratch-*")]


def minio_program():
    need(shutil.which("micromamba"), "micromamba, to install MinIO")
    prefix = ROOT / "build/clients/minio-server"
    prefix.parent.mkdir(parents=True, exist_ok=True)
    with open(prefix.parent / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (prefix / "bin/minio").exists():
            subprocess.run(["micromamba", "create", "-qy", "-p", prefix, "-c", "conda-forge", prefix.name], check=True)
    return prefix / "bin/minio"


class Minio:
    """A server on loopback, with TLS and the bucket `history`."""

    def __init__(self):
        self.port, self._claim = reserve_ports()
        self.endpoint = f"https://127.0.0.1:{self.port}"
        self.flags = [f"--s3-endpoint={self.endpoint}", "--s3-ca-file=s3-ca.pem",
                      "--s3-credentials-file=s3-credentials"]
        os.makedirs("minio/history")
        os.mkdir("certs")
        subprocess.run(["openssl", "req", "-x509", "-noenc", "-subj", "/CN=minio", "-addext",
                        "subjectAltName=IP:127.0.0.1,DNS:locked.localhost", "-keyout", "certs/private.key",
                        "-out", "s3-ca.pem"],
                       check=True, capture_output=True)
        shutil.copy("s3-ca.pem", "certs/public.crt")

    @contextmanager
    def running(self, secret):
        Path("new").write_text(f"[default]\r\naws_access_key_id = tester\r\naws_secret_access_key = {secret}\r\n")
        os.rename("new", "s3-credentials")
        environment = {"MINIO_ROOT_USER": "tester", "MINIO_ROOT_PASSWORD": secret, "MINIO_UPDATE": "off",
                       "MINIO_BROWSER": "off", "MINIO_DOMAIN": "localhost", "HOME": os.getcwd()}
        command = [minio_program(), "server", "--quiet", "--certs-dir=certs", f"--address=127.0.0.1:{self.port}"]
        with subprocess.Popen([*command, Path("minio").absolute()], env=environment) as server:
            try:
                wait_until(lambda: "holds no" in refusal("snapshot", "list", "--from=s3://history/none", *self.flags),
                           what="MinIO to start")
                yield
            finally:
                server.kill()

    def put(self, secret, path, query="", body=b"", **headers):
        """A signed request of the bucket's owner."""
        now, body_hash = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()), hashlib.sha256(body).hexdigest()
        headers.update({"host": f"127.0.0.1:{self.port}", "x-amz-date": now, "x-amz-content-sha256": body_hash,
                        "content-md5": b64encode(hashlib.md5(body).digest()).decode()})
        names, scope = ";".join(sorted(headers)), f"{now[:8]}/us-east-1/s3/aws4_request"
        lines = ["PUT", path, query, *(f"{name}:{headers[name]}" for name in sorted(headers)), "", names, body_hash]
        request_hash = hashlib.sha256("\n".join(lines).encode()).hexdigest()
        key = f"AWS4{secret}".encode()
        for part in [*scope.split("/"), f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{request_hash}"]:
            key = hmac.digest(key, part.encode(), "sha256")
        headers["authorization"] = (f"AWS4-HMAC-SHA256 Credential=tester/{scope},SignedHeaders={names},"
                                    f"Signature={key.hex()}")
        link = HTTPSConnection("127.0.0.1", self.port, context=ssl.create_default_context(cafile="s3-ca.pem"))
        link.request("PUT", f"{path}?{query}", body, headers)
        reply = link.getresponse()
        assert reply.status == 200, reply.read()


def test_s3_with_object_lock_and_a_virtual_host_takes_an_archive_that_restores():
    minio, secret = Minio(), "secret+key"
    flags = [f"--s3-endpoint=https://localhost:{minio.port}", "--s3-addressing=virtual-host",
             f"--s3-ca-file={Path('s3-ca.pem').absolute()}", minio.flags[2]]
    place = ["--from=s3://locked/prod", *flags]
    large = {f"{{large}}{n}": {"value": b64encode(os.urandom(9 << 20)).decode()} for n in range(3)}
    with minio.running(secret):
        minio.put(secret, "/locked", **{"x-amz-bucket-object-lock-enabled": "true"})
        minio.put(secret, "/locked", "object-lock=",
                  b"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>"
                  b"<Mode>COMPLIANCE</Mode><Days>1</Days></DefaultRetention></Rule></ObjectLockConfiguration>")
        with Cluster(Path("cluster").absolute(), {"hand_off_after": "1s"}, shards=4,
                     **dict(flag[2:].split("=") for flag in flags)) as cluster:
            load(cluster, {**ROWS, **large})
            started = cluster.run("archive", "start", "--to=s3://locked/prod", "--base-every=1s", "--keep-for=1s",
                                  *flags)
            assert "keeps old versions" in started.stdout
            first = listing(*place)["times"][0]["first"]
            snapshot = cluster.run("snapshot", "create", "--to=s3://locked/prod", *flags).stdout.split()[-1]
            wait_until(lambda: listing(*place)["times"][0]["first"] > first, what="a sweep")
            cluster.run("archive", "stop")
        assert list(Path("minio/locked").glob("**/part.2")), "no object was uploaded in parts"
        with small_cluster("new") as new:
            new.run("restore", snapshot, *place)
            assert export("--dir=new") == {**ROWS, **large}
        tercet("snapshot", "delete", snapshot, *place)
        assert listing(*place)["snapshots"] == []
        tercet("snapshot", "verify", *place)


def test_s3_takes_large_objects_and_outlasts_a_restart_with_new_credentials():
    minio = Minio()
    place = ["--from=s3://history/prod", *minio.flags]
    large = {f"{{large}}{n}": {"value": os.urandom(6 << 20).hex()} for n in range(3)}
    with Cluster(Path("cluster").absolute(), shards=4, backup=1) as cluster:
        load(cluster, ROWS)
        with minio.running("first/secret+key"):
            assert "--s3-endpoint" in refusal("archive", "start", "--dir=cluster", "--to=s3://history/a b&é",
                                              *minio.flags)
            cluster.kill("backup-1")
            cluster.run("local", "up", *minio.flags)
            cluster.wait_settled()
            follow_manual("Use S3", ENDPOINT=minio.endpoint)
            assert read("all.jsonl") == ROWS
        cluster.wait_status(lambda status: "can't reach" in status["archive"]["error"])
        load(cluster, large)
        with minio.running("second/secret+key"):
            snapshot = cluster.run("snapshot", "create", "--to=s3://history/prod/", *minio.flags).stdout.split()[-1]
            assert export(snapshot, *place) == {**ROWS, **large}
            with small_cluster("new") as new:
                new.run("restore", snapshot, *place)
                assert export("--dir=new") == {**ROWS, **large}
            assert list(Path("minio/history").glob("**/part.2")), "no object was uploaded in parts"
            assert len(listing(*place)["times"]) == 1
            tercet("snapshot", "verify", *place)
            tercet("snapshot", "delete", snapshot, *place)
            assert listing(*place)["snapshots"] == []

            assert "NoSuchBucket" in refusal("snapshot", "list", "--from=s3://absent", *minio.flags)
            assert "not trusted" in refusal("snapshot", "list", *(flag for flag in place if "-ca-" not in flag))
            Path("wrong").write_text("export AWS_ACCESS_KEY_ID=tester  # ours\rexport AWS_SECRET_ACCESS_KEY='other'\n")
            assert "SignatureDoesNotMatch" in refusal("snapshot", "list", *place[:-1], "--s3-credentials-file=wrong")


def test_an_export_removes_the_scratch_folder_of_one_that_was_killed_and_not_of_one_that_runs():
    with small_cluster() as cluster:
        load(cluster, ROWS)
        cluster.run("snapshot", "create", "--to=history")
    # Nobody reads its output, so it can't end.
    with subprocess.Popen([TERCET, "export", "--from=history", "--out=-", "--scratch=."],
                          stdout=subprocess.PIPE) as blocked:
        try:
            wait_until(lambda: [*Path().glob("tercet-scratch-*/runs")], what="a scratch folder")
            assert export("--from=history") == ROWS
            assert len([*Path().glob("tercet-scratch-*")]) == 1
        finally:
            blocked.kill()
    assert export("--from=history") == ROWS
    assert not [*Path().glob("tercet-scratch-*")]
