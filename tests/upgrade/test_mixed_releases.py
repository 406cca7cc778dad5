"""The gateways, archives and exports of earlier releases, beside this program."""

import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from pathlib import Path

import pytest

from ops.gateways import Client
from ops.test_archive import ROWS, export, listing, load, read, refusal
from ops.test_rollback import counts, make_mistake, send
from support.cluster import TERCET, Cluster, tercet, wait_until
from upgrade.rolling import NEWEST_VERSION, OLDEST_RELEASE, VERSION_OF, in_upgrade_order, program_of, restart, upgrade


@pytest.fixture
def release():
    return OLDEST_RELEASE


@pytest.fixture
def cluster(tmp_path, monkeypatch, release):
    monkeypatch.chdir(tmp_path)
    made = Cluster(tmp_path / "cluster", gateway=1)
    try:
        made.run("local", "up", "--port", made.port, "--shards=8", "--set=hand_off_after=1s",
                 program=program_of(release))
        made.wait_settled()
        load(made, ROWS)
        yield made
        made.print_logs()
    finally:
        made.down()


@contextmanager
def counting_on_one_connection(cluster):
    client, done = Client((cluster.host, cluster.port)), threading.Event()

    def count():
        rounds = 0
        while not done.wait(0.01):
            rounds += 1
            for number in range(16):
                assert client.ask(f"INCR counter:{number}") == f":{rounds}"
                assert client.ask(f"SET brief:{number} {rounds} EX 3600") == "+OK"
                assert client.ask(f"GET brief:{number}") == str(rounds)
        return rounds

    with ThreadPoolExecutor() as pool:
        counted = pool.submit(count)
        try:
            yield
        finally:
            done.set()
        assert counted.result() > 0
    client.close()


def test_an_old_gateway_or_node_discards_a_transaction_with_a_condition(cluster):
    def ask(*commands):
        client = Client((cluster.host, cluster.port))
        replies = list(map(client.ask, commands))
        client.close()
        return replies

    for gateway in (program_of(), TERCET):
        cluster.run("local", "start", "gateway-1", program=gateway)
        wait_until(lambda: ask("SET {c}probe v") == ["+OK"], what="the gateway to take writes")
        for condition in ("NX {c}k", "XX {c}k", "IFEQ {c}k v", "IFNE {c}k v", "IFNEWER {c}k 1"):
            *_, outcome, value = ask("MULTI", "SET {c}k v", f"EXEC {condition}", "GET {c}k")
            assert outcome.startswith("-EXECABORT") and value == "$-1"


def test_a_new_node_counts_the_keys_of_an_old_one(cluster):
    client = Client((cluster.host, cluster.port))
    assert {client.ask(f"SET counted:{number} v") for number in range(200)} == {"+OK"}
    client.close()
    for name in ("control-1", "backup-1", "backup-2"):
        restart(cluster, name, TERCET)
    cluster.start("gateway-1")
    client = Client((cluster.host, cluster.port))
    assert [client.ask("READONLY"), client.ask("COUNTPREFIX counted:")] == ["+OK", ":200"]
    client.close()
    restart(cluster, "write-1", TERCET)

    # The gateway may ask either write node, and the old one does not know the command.
    def count():
        with closing(Client((cluster.host, cluster.port))) as client:
            return client.ask("COUNTPREFIX counted:")

    assert wait_until(lambda: (reply := count()).startswith(":") and reply) == ":200"


@pytest.mark.parametrize("release", VERSION_OF)
def test_a_client_and_the_archive_go_on_through_the_upgrade(cluster, release):
    old = program_of(release)
    cluster.run("archive", "start", "--to=history", program=old)
    before = cluster.run("snapshot", "create", "--to=history", program=old).stdout.split()[-1]
    with counting_on_one_connection(cluster):
        for program in (TERCET, old):
            cluster.run("local", "start", "gateway-1", program=program)
            for name in in_upgrade_order(cluster)[program == old::2]:
                restart(cluster, name, TERCET)
        upgrade(cluster, NEWEST_VERSION)
        restart(cluster, "write-1", TERCET)
        cluster.start("gateway-1")
        restart(cluster, "backup-1", TERCET)
    after = cluster.run("snapshot", "create", "--to=history").stdout.split()[-1]
    cluster.run("archive", "stop")
    assert export("--from=history", before) == ROWS
    assert export("--from=history", after) == export("--dir=cluster")
    assert len(listing("--from=history")["times"]) == 1
    tercet("snapshot", "verify", "--from=history")


def test_no_ops_are_logged_only_after_the_upgrade_and_a_rollback_knows_that(cluster):
    cluster.run("archive", "start", "--to=history", program=program_of())
    for name in in_upgrade_order(cluster):
        restart(cluster, name, TERCET)
    cluster.start("gateway-1")
    early = [*make_mistake(cluster, ["key"]), "--match=key", "--dir=cluster"]
    assert send(cluster, [("DEL", "absent")]) == [0]
    snapshot = cluster.run("snapshot", "create", "--to=history").stdout.split()[-1]
    tercet("export", "--from=history", snapshot, "--out=old.jsonl", program=program_of())
    upgrade(cluster, NEWEST_VERSION)
    assert "--until is before `tercet upgrade`" in refusal(*early)
    assert cluster.run(*make_mistake(cluster, ["other"]), "--match=other").stdout == counts(1, 0)


def test_a_snapshot_after_a_purge_does_not_wait_for_an_old_backups_next_bases(cluster):
    restart(cluster, "control-1", TERCET)
    cluster.run("archive", "start", "--to=history")
    for new, old in (("backup-1", "backup-2"), ("backup-2", "backup-1")):  # Either may take the snapshots.
        restart(cluster, new, TERCET)
        restart(cluster, old, program_of())
        cluster.run("delete", "--prefix={m" + new[-1])
        cluster.run("purge")
        snapshot = cluster.run("snapshot", "create", "--to=history", timeout=60).stdout.split()[-1]
        assert export("--from=history", snapshot) == export("--dir=cluster")


def test_the_first_upgrade_names_the_nodes_that_still_run_it(cluster):
    restart(cluster, "control-1", TERCET)
    refused = cluster.run("upgrade", check=False)
    assert refused.returncode == 1 and f"write-1 ({OLDEST_RELEASE})" in refused.stderr


def test_upgrade_names_an_old_controller_that_only_the_command_lists(cluster, tmp_path):
    for name in in_upgrade_order(cluster):
        restart(cluster, name, TERCET)
    leader, etcd = cluster.node("control-1"), cluster.node("etcd-1")
    spare, secret = f"127.0.0.99:{leader['port']}", f"--secret-file={cluster.dir}/secret"
    with subprocess.Popen([program_of(), "control", f"--listen={spare}", f"--data={tmp_path}/spare", secret,
                           f"--etcd=http://{etcd['host']}:{etcd['port']}"]) as process:
        try:
            wait_until(lambda: tercet("status", f"--control={spare}", secret, check=False).returncode == 0)
            refused = tercet("upgrade", f"--control={leader['host']}:{leader['port']},{spare}", secret, check=False)
            assert refused.returncode == 1 and f"{spare} ({OLDEST_RELEASE})" in refused.stderr
        finally:
            process.kill()


def test_its_archive_and_its_export_fill_a_new_cluster(cluster):
    for command in ("archive start --to=history", "archive stop", "export --out=old.jsonl"):
        cluster.run(*command.split(), program=program_of())
    cluster.stop()
    assert read("old.jsonl") == ROWS
    tercet("snapshot", "verify", "--from=history")
    for command in ("restore --from=history --at=latest", "import old.jsonl"):
        with Cluster(Path("new").absolute(), shards=4, gateway=1) as new:
            new.run(*command.split())
            assert export("--dir=new") == ROWS
