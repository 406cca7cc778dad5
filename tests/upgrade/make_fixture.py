"""Makes a release's stored clusters, such as 0.2.0/, with its program. They are made once, and never again.

    TERCET=/path/to/tercet-0.2.0 PYTHONPATH=tests python3 tests/upgrade/make_fixture.py

Each archive holds the folder of a local cluster, etcd's included, and two files for the tests:
expected.json, with each key's value and version, or the version that it remembers,
and etcd.json, with etcd's keys in hexadecimal.
From 0.4.0 on, archived.tar.xz holds an archive, and exports of its snapshot and of its latest second.
"""

import base64
import json
import random
import shutil
import signal
import subprocess
import tarfile
import tempfile
import time
from pathlib import Path

from redis.cluster import RedisCluster

from support.cluster import tercet, wait_until
from upgrade.stored import FOLDER, cluster_at_stored_port

SETTINGS = {"memtable_bytes": "256KiB", "top_bytes": "256KiB", "log_segment_bytes": "256KiB", "hand_off_after": "1s"}
RELEASE = tercet("--version").stdout.split()[1]
ARCHIVES = "archive" in tercet("--help").stdout
FAR_DEADLINE = 4_102_444_800_000
STRAY_ZONES = {"zone-1": "Hall-A ", "zone-2": "hall-b\u200b", "zone-3": "\u201cKo\u0308ln\u201d"}
LOG_ONLY = {"memtable_bytes": "64MiB", "top_bytes": "64MiB", "hand_off_after": "1h"}


class Writer:
    def __init__(self, cluster):
        self.client = RedisCluster(host=cluster.host, port=cluster.port, decode_responses=True)
        self.random = random.Random(1)
        # LZ4 can't shrink a slice of this, and the archive's compressor finds it again in every copy.
        self.noise = base64.b85encode(self.random.randbytes(64_000)).decode()
        self.clock = 1000
        self.expected = {}

    def value(self):
        size = self.random.choices([0, 20, 200, 3000, 60_000], [1, 40, 40, 8, 4])[0]
        start = self.random.randrange(len(self.noise) - size)
        return self.noise[start:start + size] if self.random.random() < 0.7 else (f"{start} kWh;" * size)[:size]

    def write(self, count):
        for _ in range(count):
            key = f"{{m{self.random.randrange(100):03}}}:reg:{self.random.randrange(12):02}"
            value, choice = self.value(), self.random.random()
            self.clock += 1
            if choice < 0.15:
                self.client.delete(key)
                old = self.expected.get(key, {})
                remembers = RELEASE != "0.1.0" and old.get("version", old.get("remembers"))
                self.expected[key] = {"remembers": remembers} if remembers else {}
            elif choice < 0.55:
                assert self.client.execute_command("SET", key, value, "IFNEWER", self.clock)
                self.expected[key] = {"value": value, "version": self.clock}
            else:
                expiry = ("PXAT", FAR_DEADLINE) if ARCHIVES and choice > 0.9 else ()
                assert self.client.execute_command("SET", key, value, *expiry)
                self.expected[key] = {"value": value}


def etcd_keys(cluster):
    url = cluster.url("etcd-1").rstrip("/")
    command = ["etcdctl", "--endpoints", url, "get", "--prefix", "/tercet/state/", "-wjson"]
    items = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)["kvs"]
    return {base64.b64decode(item["key"]).decode(): base64.b64decode(item["value"]).hex() for item in items}


def make(name, how, scratch):
    with cluster_at_stored_port(scratch / name, SETTINGS, shards=4) as cluster:
        writer = Writer(cluster)
        for _ in range(12):
            writer.write(250)
            cluster.wait_status(lambda status: status["healthy"] and status["debt_bytes"] < 8192, what="a hand-off")
        for node in cluster.nodes("write"):
            cluster.kill(node["name"], signal.SIGTERM)
            cluster.start(node["name"], LOG_ONLY)
            cluster.wait_healthy()
        writer.write(400)
        assert cluster.status()["debt_bytes"] > 200_000, "the last writes must be only in the log"

        newcomer = cluster.node(cluster.add("backup", {"copy_bytes_per_second": "256KiB"}))
        deep = Path(newcomer["data_dir"]) / "deep"
        wait_until(lambda: any(deep.glob("*.data")) and any(part.stat().st_size for part in deep.glob("*.part")))
        cluster.kill(newcomer["name"])
        assert any(deep.glob("*.part")), "the copy must be cut short"
        for node in cluster.nodes("control") + cluster.nodes("write") + cluster.nodes("merge"):
            cluster.kill(node["name"], how)
        for node in cluster.nodes("backup")[:-1]:
            cluster.kill(node["name"], how)
        (cluster.dir / "etcd.json").write_text(json.dumps(etcd_keys(cluster), indent=1))
        cluster.kill("etcd-1", how)

        (cluster.dir / "expected.json").write_text(json.dumps(writer.expected, indent=1, sort_keys=True))
        (cluster.dir / "secret").unlink()
        pack_cluster(cluster)


def pack(folder):
    with tarfile.open(FOLDER / RELEASE / f"{folder.name}.tar.xz", "x:xz", preset=9) as archive:
        archive.add(folder, folder.name)


def pack_cluster(cluster):
    shutil.rmtree(cluster.dir / "logs")
    (cluster.dir / "nodes.json").unlink()
    # etcd sets this room aside for its next log file.
    for spare in cluster.dir.glob("etcd-1/member/wal/*.tmp"):
        spare.unlink()
    pack(cluster.dir)


def make_archived(scratch):
    folder = scratch / "archived"
    folder.mkdir()
    with cluster_at_stored_port(scratch / "source", SETTINGS, shards=4) as cluster:
        writer = Writer(cluster)
        writer.write(1000)
        cluster.run("archive", "start", f"--to={folder}/history")
        writer.write(500)
        cluster.run("snapshot", "create", f"--to={folder}/history")
        cluster.run("export", f"--out={folder}/snapshot.jsonl")
        writer.write(500)
        time.sleep(3)
        cluster.run("archive", "stop")
        cluster.run("export", f"--out={folder}/latest.jsonl")
    pack(folder)


def make_stray(scratch):
    """Release 0.3.0 kept characters in zones and in the secret that later ones read past."""
    cluster = cluster_at_stored_port(scratch / "stray", SETTINGS, shards=4, zones=3)
    cluster.dir.mkdir()
    (cluster.dir / "secret").write_text("\u201ca secret that was\u200b pasted\u201d\u00a0\n")
    with cluster:
        cluster.stop()
        layout = json.loads((cluster.dir / "cluster.json").read_text())
        for member in layout["members"]:
            member["zone"] = STRAY_ZONES[member["zone"]]
        (cluster.dir / "cluster.json").write_text(json.dumps(layout))
        cluster.up().wait_settled()
        cluster.stop()
        pack_cluster(cluster)


if __name__ == "__main__":
    (FOLDER / RELEASE).mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as folder:
        make("stopped", signal.SIGTERM, Path(folder))
        make("killed", signal.SIGKILL, Path(folder))
        if ARCHIVES:
            make_archived(Path(folder))
        if RELEASE == "0.3.0":
            make_stray(Path(folder))
