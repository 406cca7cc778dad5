"""The accounts of docs/security.md, made by its own commands, and rights compared with those of a real Valkey."""

import itertools
import re
import secrets
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from clients.test_against_valkey import FORMS, TIMED_FORMS, run, valkey  # noqa: F401
from known.wire import Link
from support.cluster import TERCET, Cluster, tercet, wait_until

MANUAL = (Path(__file__).parents[2] / "docs/security.md").read_text().split("## Users\n")[1].split("\n## ")[0]
ACCOUNTS, TRIAL, ADD_PASSWORD, DROP_PASSWORD = re.findall(r"```sh\n(.*?)```", MANUAL, re.DOTALL)
LIBRARY = "auth hello quit reset ping echo select asking readonly readwrite client command cluster info"
ALLOWED = {
    "ingest": "set delifnewer",
    "billing": "get mget strlen getrange substr exists type touch getversion ttl pttl expiretime pexpiretime "
               "prefix countprefix range scanfrom exportfrom",
    "operator": "acl config slowlog role",
}


def shell(cluster, script):
    script = script.replace("6400", str(cluster.port))
    start = f"PATH={Path(TERCET).parent}:$PATH\n{re.search('digest.. {.*', ACCOUNTS)[0]}\n"
    return subprocess.check_output(["bash", "-ec", start + script], cwd=cluster.dir.parent, text=True, timeout=180)


@pytest.fixture(scope="module")
def demo(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("users") / "demo", gateway=1)
    try:
        printed = shell(cluster, ACCOUNTS + TRIAL)
        assert "\nOK\n" in printed and "write-1" in printed
        assert '"1042"' in (cluster.dir.parent / "m1.jsonl").read_text()
        cluster.run("config", "set", "direct_clients=true")
        cluster.wait_settled()
        yield cluster
    finally:
        cluster.down()


def password(cluster, name):
    return (cluster.dir.parent / f"{name}.password").read_text().strip()


def address(cluster, name):
    return cluster.node(name)["host"], cluster.node(name)["port"]


@contextmanager
def taken_up(cluster):
    """Returns once every node and controller has read the file that the block has changed."""
    def reloads():
        return [cluster.metrics(each["name"]).get('tercet_events_total{event="auth.reloaded"}', 0)
                for each in cluster.nodes() if each["role"] not in ("etcd", "gateway")]

    before = reloads()
    yield
    wait_until(lambda: all(now > then for now, then in zip(reloads(), before)), what="the file to be read")


def change_secret(cluster):
    """Returns the old one."""
    secret = cluster.dir / "secret"
    old, new = secret.read_text().strip(), secrets.token_hex(32)
    for text in (f"{old}\naccept {new}\n", f"{new}\naccept {old}\n", new):
        with taken_up(cluster):
            secret.write_text(text)
    return old


def example(name, arity, first_key, key):
    special = {"set": [key, 1, "IFNEWER", 1], "range": [key, key + "z"], "delrange": [key, key + "z"],
               "client": ["id"], "cluster": ["info"], "acl": ["list"], "config": ["get", "save"],
               "scanfrom": [0, "", "MATCH", key + "*"], "exportfrom": [0, "", "MATCH", key + "*"]}
    return [name, *special.get(name, [key] * first_key + ["1"] * (abs(arity) - 1 - first_key))]


@pytest.mark.parametrize("way", ["gateway-1", "write-1", "backup-1"])
@pytest.mark.parametrize("user", ALLOWED)
def test_each_account_is_refused_all_but_its_own(demo, user, way):
    def ask(*commands):
        with Link(address(demo, way)) as link:
            assert link.call("AUTH", user, password(demo, user)) == "OK"
            return link.pipeline(commands)[-1]

    allowed = {*LIBRARY.split(), *ALLOWED[user].split() * ((user, way) != ("billing", "write-1"))}
    allowed |= {"multi", "exec", "discard"} if user == "billing" else set()
    table = [(name.decode(), arity, first_key) for name, arity, _, first_key, *_ in ask(["COMMAND"])]
    assert allowed < {name for name, *_ in table}
    for row in table:
        own, foreign = example(*row, "{m1}:a"), example(*row, "{tariff}:a")
        reply = ask(own, ["PING"]) if row[0] == "multi" else ask(own)  # The commands behind it get its denial.
        assert ("NOPERM" not in str(reply)) == (row[0] in allowed), own
        if own != foreign:
            assert ask(foreign).startswith("NOPERM"), foreign
            assert ask(["MULTI"], foreign).startswith("NOPERM"), foreign
            assert ask(["MULTI"], foreign, ["EXEC"]).startswith("EXECABORT"), foreign
    assert ask(["MSET", "{m1}:a", 1, "state:{m1}", 1]).startswith("NOPERM")
    assert "keys=" not in str(ask(["INFO", "keyspace"]))


def test_no_repeat_or_reordering_changes_what_a_versioned_only_user_stores(tmp_path):
    (tmp_path / "users").write_text("user u on >p ~* +@all versioned-only\n")
    writes = ["SET @ a IFNEWER 1", "DELIFNEWER @ 2", "SET @ b EX 9000 IFNEWER 3", "SET @ c IFNEWER 4 KEEPTTL",
              "APPEND @ d"]
    with Cluster(tmp_path / "cluster", {"direct_clients": "true"}, shards=1, write=1, gateway=1,
                 **{"users-file": tmp_path / "users"}) as cluster:
        for way in ("gateway-1", "write-1"):
            with Link(address(cluster, way)) as link:
                assert link.call("AUTH", "u", "p") == "OK"
                for number, order in enumerate(itertools.permutations(writes)):
                    key = f"{way}:{number}"
                    link.pipeline([line.replace("@", key).split() for line in order + order[:number % 6]])
                    assert link.pipeline([("GET", key), ("GETVERSION", key)]) == [b"b", b"3"], order
                replies = link.pipeline([["MULTI"], ["SET", way, "v", "IFNEWER", 1], ["EXEC"], ["GET", way]])
                assert "versioned-only" in replies[1] and replies[2].startswith("EXECABORT") and replies[3] is None


def test_commands_of_the_program_have_their_users_rights(demo):
    def as_user(user, *arguments):
        return tercet(*arguments, "--user", user, "--password-file", demo.dir.parent / f"{user}.password", check=False)

    control = demo.reach()[:2]
    assert "write-1" in as_user("operator", "status", *control).stdout
    assert "lacks +status" in as_user("ingest", "status", *control).stderr
    assert "secrets differ" in tercet("remove", "backup-1", *demo.reach(demo.dir.parent / "operator.password"),
                                      check=False).stderr
    gateway = ["--connect", f"{demo.host}:{demo.port}"]
    assert as_user("billing", "delete", *gateway, "--prefix", "{m1}", "--dry-run").returncode == 0
    assert "NOPERM" in as_user("billing", "delete", *gateway, "--prefix", "{m1}").stderr
    assert "NOPERM" in as_user("ingest", "import", *gateway, demo.dir.parent / "m1.jsonl").stderr
    assert "NOPERM" in as_user("ingest", "probe", "--dir", demo.dir, "--history", demo.dir / "history").stderr


def test_a_password_and_the_secret_are_changed_under_load(demo):
    @contextmanager
    def writing(name):
        def write(link):
            while not stop.wait(0.002):
                readings = [("SET", f"{{m{meter}}}:{name}", meter, "IFNEWER", time.time_ns()) for meter in range(200)]
                assert link.pipeline(readings) == ["OK"] * 200
                wrote.set()

        stop, wrote = threading.Event(), threading.Event()
        with Link((demo.host, demo.port)) as link, ThreadPoolExecutor() as pool:
            assert link.call("AUTH", "ingest", password(demo, name)) == "OK"
            writer = pool.submit(write, link)
            try:
                yield
                wrote.clear()
                wait_until(lambda: wrote.is_set() or writer.done())
            finally:
                stop.set()
            writer.result()

    with ExitStack() as stack:
        forgotten = [stack.enter_context(Link(address(demo, way))) for way in ("gateway-1", "write-1")]
        assert [link.call("AUTH", "ingest", password(demo, "ingest")) for link in forgotten] == ["OK", "OK"]
        with writing("ingest"):
            with taken_up(demo):
                shell(demo, ADD_PASSWORD)
            stack.enter_context(writing("new"))
        with taken_up(demo):
            shell(demo, DROP_PASSWORD)
        assert [link.file.read() for link in forgotten] == [b"", b""]
        old = change_secret(demo)
    demo.wait_status(lambda status: not any("secret" in trouble["text"] for trouble in status["troubles"]))
    (demo.dir / "old").write_text(old)
    assert "secrets differ" in tercet("status", *demo.reach(demo.dir / "old"), check=False).stderr


RULES = ["%R~* +@all", "%W~* +@all", "%R~{t}* %W~{t}a +@all", "~{t}[ab] +@all", "~* +@read +@transaction",
         "~* +@write", "~* +@all -@string", "~* +@all -@keyspace", "~* +@fast", "~* +@all -@dangerous -exec",
         "~* +@connection -client|id +acl|whoami", "~* +@all -@admin -set -multi"]
SAMPLE = {"value": "1", "integer": "1", "float": "1", "option": "GET", "moment": "7000000000499", "at": "PXAT",
          "span": "20000", "in": "EX", "if": "NX"}
KEYLESS = ["ACL WHOAMI", "ACL USERS", "ACL CAT nothing", "ACL GETUSER nobody", "ACL LOG 0", "ACL LOG x",
           "ACL DRYRUN u0 SET k v", "ACL DRYRUN u5 GET k", "ACL DRYRUN u0 GET k", "ACL DRYRUN x GET k",
           "ACL DRYRUN u0 x", "ACL DRYRUN u0 GET", "AUTH u0 wrong", "AUTH nobody p", "HELLO 3 AUTH u0 wrong", "AUTH p",
           "CLIENT ID", "CLIENT GETNAME", "CONFIG GET save", "COMMAND COUNT", "INFO", "TIME", "ROLE", "SELECT 0"]


def spoil_denied(script, replies):
    """Valkey runs the commands behind a denied MULTI one by one. This gives the replies of a store that runs none."""
    denial = None
    for (name, *_), reply in zip(script, replies):
        if denial and name in ("EXEC", "DISCARD"):
            yield b"-EXECABORT Transaction discarded because of: " + denial[1:] if name == "EXEC" else b"+OK\r\n"
            denial = None
        elif not denial and name == "MULTI" and reply.startswith(b"-NOPERM"):
            denial = reply
            yield b"+OK\r\n"
        else:
            yield denial or reply


@pytest.mark.parametrize("protocol", [2, 3])
def test_rights_are_those_of_valkey(tmp_path, valkey, protocol):  # noqa: F811
    def commands():
        for form in dict.fromkeys(FORMS + TIMED_FORMS):
            keys = iter(["{t}a", "{t}b", "{t}c"])
            if "IFEQ" not in form:  # Valkey lets a user who may not read a value guess at it.
                yield [next(keys) if word == "key" else SAMPLE.get(word, word) for word in form.split()]
        yield from map(str.split, ["MULTI", "GET {t}a", "SET {t}c 1", "EXEC", *KEYLESS])

    users = [["default", "on", "nopass", "~*", "+@all"]]
    users += [[f"u{number}", "on", ">p", *rules.split()] for number, rules in enumerate(RULES)]
    (tmp_path / "users").write_text("".join(f"user {' '.join(user)}\n" for user in users))
    with Cluster(tmp_path / "cluster", shards=1, gateway=1, **{"users-file": tmp_path / "users"}) as cluster, \
            socket.create_connection((cluster.host, cluster.port), 60) as first, \
            socket.socket(socket.AF_UNIX) as second:
        second.connect(valkey)
        ours, theirs = first.makefile("rwb"), second.makefile("rwb")
        assert set(run(theirs, [["ACL", "SETUSER", *user] for user in users])) == {b"+OK\r\n"}
        for name, *rules in users[1:]:
            script = [["HELLO", protocol, "AUTH", name, "p"], *commands()]
            for command, got, wanted in zip(script, run(ours, script), spoil_denied(script, run(theirs, script))):
                if command[0] == "ACL" or b"-" in (got[:1], wanted[:1]):
                    assert got == wanted, (rules, command)
