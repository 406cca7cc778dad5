"""One fault or one slip of an operator that makes an outage."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from known.lab import within
from known.marks import known, promised
from known.sites import Site, meters
from known.watch import meanwhile
from known.wire import Client, Link, Refusal, names, tally
from ops.gateways import seed
from support.cluster import TERCET, Cluster
from upgrade.rolling import in_upgrade_order, program_of, restart


def stuck(site):
    shards = site.shards()
    return shards["total"] - shards["serving"]


@known("REC2", seconds=60)
def test_a_wiped_disk_and_a_restart_stop_no_shard(in_memory):
    with Site(in_memory, shards=64, write=3, backup=3) as site:
        site.client.load(names("key", 2000), 8)
        site.kill_together(["backup-1", "write-1"])
        site.start("backup-1")
        site.wipe("write-1")
        site.start("write-1")
        time.sleep(2)
        promised(within(45, lambda: not stuck(site)), f"with every node back, {stuck(site)} shards wait for a salvage")


@known("OUT7", seconds=60)
def test_one_start_on_an_empty_mount_point_spoils_no_disk(in_memory):
    late = ["write-1", "write-2"]
    with Site(in_memory, shards=32, write=4) as site:
        site.client.load(names("key:", 500), 8)
        site.kill_together(late)
        for name in late:
            site.data(name).rename(in_memory / name)
        with ThreadPoolExecutor() as operators:
            list(operators.map(site.start, late))
        time.sleep(10)
        for name in late:
            site.kill(name, signal.SIGTERM)
        for name in late:
            site.wipe(name)
            (in_memory / name).rename(site.data(name))
            site.start(name)
        time.sleep(2)
        if not within(25, lambda: not stuck(site)):
            site.run("salvage", check=False)
        promised(within(5, lambda: not stuck(site)), f"{stuck(site)} shards need --accept-loss, with every disk whole")


def certify(name, issuer, extension, tls):
    """Writes NAME.pem and NAME.key, with no chain."""
    subprocess.run(["openssl", "req", "-x509", "-noenc", "-subj", f"/CN={name}", "-CA", f"{issuer}.pem", "-CAkey",
                    f"{issuer}.key", "-addext", extension, "-keyout", f"{name}.key", "-out", f"{name}.pem"],
                   check=True, capture_output=True, cwd=tls)


@known("OUT3", seconds=50)
def test_a_renewal_without_its_chain_is_not_taken(tmp_path):
    def read():
        return subprocess.run(["redis-cli", "-p", str(cluster.port), "--tls", "--cacert", cluster.ca_file, "GET", "k"],
                              capture_output=True, text=True, timeout=60).stdout

    with Cluster(tmp_path / "cluster", shards=16, gateway=1, tls=True) as cluster:
        assert read() == "\n"
        certify("intermediate", "ca", "keyUsage=keyCertSign", cluster.dir / "tls")
        for node in cluster.nodes("write") + cluster.nodes("merge") + cluster.nodes("backup"):
            certify(node["name"], "intermediate", f"subjectAltName=IP:{node['host']}", cluster.dir / "tls")
        time.sleep(25)
        cluster.kill("gateway-1", signal.SIGTERM)
        cluster.run("local", "start", "gateway-1", check=False)
        reply = read()
        assert reply, "the gateway did not start"
        promised(reply == "\n", f"a restarted gateway answers {reply}")


@known("OU4", seconds=10)
def test_a_gateway_starts_on_a_volume_with_a_group(tmp_path):
    def refusal(mode):
        """What a gateway says as it exits, if its /tmp has that mode."""
        script = f'exec 9<"$0"; mount -t tmpfs -o mode={mode} volume /tmp; exec timeout 3 /proc/self/fd/9 "$@"'
        done = subprocess.run(["unshare", "--mount", "sh", "-ec", script, TERCET, "gateway", "--cluster", seed(cluster),
                               f"--listen=127.0.0.1:{cluster.port + 90}"], capture_output=True, text=True)
        return "" if done.returncode == 124 else done.stderr

    with Cluster(tmp_path / "cluster", shards=1, gateway=1) as cluster:
        assert not refusal("777")
        said = refusal("2777")
        promised("folder of this user's alone" not in said, said)
        assert not said


@known("LOG6", seconds=80)
def test_scans_go_on_while_a_write_node_goes_back_a_release(in_memory):
    cluster, old, errors = Cluster(in_memory / "cluster"), program_of("0.5.0"), []

    def scan(link):
        reply = link.call("PREFIX", "{m", "LIMIT", 50)
        assert isinstance(reply, Refusal) or len(reply) == 100
        if isinstance(reply, Refusal) and reply.startswith("ERR"):
            errors.append(reply)

    try:
        cluster.run("local", "up", "--port", cluster.port, "--shards=16", "--write=3", "--merge=1", "--gateway=0",
                    "--set=direct_clients=true", program=old)
        Client((cluster.host, cluster.port)).load(meters(1000), 4)
        for name in in_upgrade_order(cluster):
            restart(cluster, name, TERCET)
        with meanwhile(scan, [Link((cluster.host, cluster.port)) for _ in range(6)], every=0):
            end = time.monotonic() + 100
            while not errors and time.monotonic() < end:
                restart(cluster, "write-3", old)
                time.sleep(1.5)
        promised(not errors, f"scans got {tally(errors)}")
    finally:
        cluster.down()
