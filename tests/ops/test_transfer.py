"""`tercet export`, `import` and `delete`."""

import json
import os
import re
import shlex
import signal
import socket
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import pytest
import redis

from ops.watch import SMALL
from support.cluster import TERCET, Cluster, tercet, wait_until

MANUAL = (Path(__file__).parents[2] / "docs/export.md").read_text()
LATER = 4_000_000_000_000


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("transfer") / "cluster", SMALL, shards=8, write=3, gateway=1) as started:
        yield started


@pytest.fixture(autouse=True)
def temporary_folder(tmp_path_factory, monkeypatch):
    """It has the checkpoints of pipes."""
    monkeypatch.setenv("TMPDIR", str(tmp_path_factory.mktemp("temporary")))


@pytest.fixture
def client(cluster):
    with redis.Redis(cluster.host, cluster.port) as connected:
        yield connected


def export(cluster, *flags):
    return sorted(map(str.rstrip, cluster.run("export", "--out", "-", *flags).stdout.split("\n")[:-1]))


def load(cluster, rows, *flags, **options):
    file = cluster.dir.parent / "rows.jsonl"
    file.write_text("".join(f"{row if isinstance(row, str) else json.dumps(row)}\n" for row in rows))
    return cluster.run("import", file, *flags, **options)


def remove_checkpoint(failed):
    """Follows the advice of a failed import, if it has any."""
    for paths in re.findall(r"To do either, remove (.*)", failed.stderr):
        for path in paths.split():
            os.remove(path)


def test_another_cluster_gets_every_value_version_deadline_and_deletion(cluster, client, tmp_path):
    pipeline = client.pipeline(transaction=False)
    for number in range(30_000):
        pipeline.execute_command("SET", f"all:{number:05}", os.urandom(1000), "IFNEWER", number)
    for number in range(1000, 25_000):
        pipeline.delete(f"all:{number:05}")
    for number in range(20):  # These push the deletions down into the deep files.
        pipeline.set(f"all:large{number}", os.urandom(2**24 if number == 0 else 2**21))
    pipeline.set(b"all:\xff\0", "é\n\0").execute_command("SET", "all:brief", "", "PXAT", LATER)
    pipeline.execute()
    assert sum(1 for _ in client.scan_iter("all:*", 10_000)) == 6022  # Scans now know where all keys are gone.

    lines = export(cluster, "--prefix", "all:")
    assert len(lines) == 30_022 and sum('"value":null' in line for line in lines) == 24_000
    assert '{"key":"all:01000","value":null,"version":"1000"}' in lines
    halves = [export(cluster, "--prefix", "all:", "--slots", slots) for slots in ("0-5000", "5001-16383")]
    assert all(halves) and hash(tuple(sorted(sum(halves, [])))) == hash(tuple(lines))

    with Cluster(tmp_path / "other", shards=2, gateway=1, tls=True) as other:
        assert "Rows loaded: 30022. Rows skipped: 0." in load(other, lines).stdout
        assert hash(tuple(export(other))) == hash(tuple(lines))
    assert f'{{"key":"all:brief","value":"","expires_at_ms":{LATER}}}' in lines
    assert '{"key_base64":"YWxsOv8A","value":"é\\n\\u0000"}' in lines


@pytest.mark.parametrize("flags, skipped, expected", [
    ([], 3, [(b"live", b"9"), (None, b"9"), (b"row", b"5"), (b"row", b"5"), (None, b"10"), (b"live", b"9")]),
    (["--missing"], 4, [(b"live", b"9"), (b"row", b"9"), (b"live", b"1"), (b"row", b"5"), *[(b"live", b"9")] * 2]),
    (["--overwrite"], 0, [*[(b"row", b"5")] * 4, (None, b"10"), (b"row", None)]),
])
def test_the_flags_decide_which_rows_win(cluster, client, flags, skipped, expected):
    keys = [f"rule{flags}:{name}" for name in ("newer", "deleted", "older", "absent", "to-delete", "unversioned")]
    for key, version in zip(keys, (9, 9, 1, None, 9, 9)):
        if version:
            client.execute_command("SET", key, "live", "IFNEWER", version)
    client.delete(keys[1])
    rows = [{"key": key, "value": "row", "version": "5"} for key in keys[:4]]
    rows += [{"key": keys[4], "value": None, "version": 10}, {"key": keys[5], "value": "row"}]
    done = load(cluster, rows, *flags)
    assert [(client.get(key), client.execute_command("GETVERSION", key)) for key in keys] == expected
    assert f"Rows skipped: {skipped}." in done.stdout and ("--missing" in done.stderr) == (not flags)


@pytest.mark.parametrize("flags", [[], ["--overwrite"]])
def test_a_row_that_has_expired_deletes_its_key_only_from_json(cluster, client, flags):
    client.set("lapsed", "live")
    assert "were skipped" in load(cluster, ["key,value,expires_at_ms", f"lapsed,row,{10**12}"], *flags).stderr
    assert client.get("lapsed") == b"live"
    assert "has deleted" in load(cluster, [{"key": "lapsed", "value": "row", "expires_at_ms": 10**12}], *flags).stderr
    assert client.get("lapsed") is None


def test_a_bad_row_stops_the_import_at_its_line(cluster, client):
    rows = [{"key": f"stop{number}", "value": "v"} for number in range(3)]
    stopped = load(cluster, [rows[0], {"key": "k" * 4097, "value": ""}, rows[2]], check=False)
    assert stopped.returncode == 1 and re.search("line 2: a key may be at most 4 KiB.*--from-line 2", stopped.stderr)
    assert client.delete("stop0") and not client.exists("stop2")
    load(cluster, rows, "--from-line", 2)
    assert [client.get(row["key"]) for row in rows] == [None, b"v", b"v"]


@pytest.mark.parametrize("bad, passable", [('"5 inch', False), ('"5" inch', True), ("5,inch", True)])
def test_every_bad_row_gets_advice_and_from_line_passes_it_if_its_end_is_known(cluster, client, bad, passable):
    rows = ["key,value", "inch1,day", f"inch2,{bad}", "inch3,day"]
    assert load(cluster, rows, check=False).stderr.endswith("add --from-line 3\n")
    client.set("inch1", "night")
    assert "has not finished" in load(cluster, rows, check=False).stderr
    assert (load(cluster, rows, "--from-line=4", check=False).returncode == 0) == passable
    load(cluster, [*rows[:2], "inch2,5 inch", rows[3]], "--from-line=3")
    assert [client.get(f"inch{number}") for number in (1, 2, 3)] == [b"night", b"5 inch", b"day"]


def test_an_unfinished_import_is_found_after_a_mending_and_at_any_address_of_its_cluster(cluster, client, tmp_path):
    file = tmp_path / "rows.csv"
    file.write_text("key,value\nmended1,day\nmended2,5,inch\n")
    assert cluster.run("import", file, check=False).returncode == 1
    client.set("mended1", "night")
    assert "has not finished" in tercet("import", file, f"--connect={cluster.host}:{cluster.port}", check=False).stderr
    file.write_text("key,value\nmended1,day\nmended2,5 inch\n")
    assert "The file has changed" in cluster.run("import", file, check=False).stderr
    with Cluster(tmp_path / "other", shards=1, gateway=1) as other:
        assert "Rows loaded: 2." in other.run("import", file).stdout
    cluster.run("import", file, "--from-line=3")
    assert [client.get("mended1"), client.get("mended2")] == [b"night", b"5 inch"]


@pytest.mark.parametrize("users", [("default", "job"), ("job", "default"), ("job", "job")])
def test_an_unfinished_import_is_found_though_a_user_may_not_ask_for_the_clusters_id(tmp_path, users):
    def run(user, *flags):
        return tercet("import", f"--connect={cluster.host}:{cluster.port}", file, f"--user={user}",
                      f"--password-file={tmp_path / 'password'}", *flags, check=False)

    file = tmp_path / "rows.csv"
    (tmp_path / "users").write_text("user default on nopass ~* +@all\nuser job on >made-up-password ~* +@all -info\n")
    (tmp_path / "password").write_text("made-up-password")
    with Cluster(tmp_path / "cluster", shards=1, gateway=1, **{"users-file": tmp_path / "users"}) as cluster:
        client = redis.Redis(cluster.host, cluster.port)
        file.write_text("key,value\na,day\nb,5,inch\n")
        assert run(users[0]).returncode == 1 and client.getset("a", "night") == b"day"
        file.write_text("key,value\na,day\nb,5 inch\n")
        assert re.search("has not finished. It may have loaded another cluster.*--from-line 3", run(users[1]).stderr)
        assert run(users[1], "--from-line=3").returncode == 0
        assert [client.get("a"), client.get("b")] == [b"night", b"5 inch"] and not list(tmp_path.glob(".tercet*"))


def test_an_unfinished_import_holds_back_only_those_whose_slots_overlap(cluster, client, tmp_path):
    file = tmp_path / "rows.csv"
    file.write_text("key,value\nslots{b},day\nslots{a},day\nbad,5,inch\n")
    assert cluster.run("import", file, "--slots=0-8191", check=False).returncode == 1
    assert client.getset("slots{b}", "night") == b"day"
    file.write_text("key,value\nslots{b},day\nslots{a},day\n")
    assert "the same --slots" in cluster.run("import", file, check=False).stderr
    cluster.run("import", file, "--slots=8192-16383")
    assert [client.get("slots{b}"), client.get("slots{a}")] == [b"night", b"day"]


@pytest.mark.parametrize("ending", ["a bad row", "a kill", "a cut export"])
def test_an_unfinished_import_from_a_pipe_is_not_repeated_unasked(cluster, client, ending):
    def run(text, *flags):
        return cluster.run("import", "-", *flags, input=text, check=False)

    keys = [f"{{{ending}}}{number}" for number in range(3)]
    client.mset(dict.fromkeys(keys, "day"))
    whole = cluster.run("export", "--out=-", f"--prefix={{{ending}}}").stdout
    client.delete(*keys)
    start = whole.splitlines(keepends=True)[0]
    if ending == "a kill":
        with subprocess.Popen([TERCET, "import", "-", "--dir", cluster.dir], stdin=subprocess.PIPE) as running:
            running.stdin.write((start + "".join(f'{{"key":"fed:{n}","value":""}}\n' for n in range(17_000))).encode())
            running.stdin.flush()
            wait_until(lambda: client.get(keys[0]), what="the import to begin")
            running.kill()
    else:
        assert run(start + "bad\n" * (ending == "a bad row")).returncode == 1
    assert client.getset(keys[0], "night") == b"day"
    refused = run(whole)
    assert refused.returncode == 1 and "has not finished" in refused.stderr
    assert run("key,value\nanother pipe,day\n").returncode == 0
    if ending == "a kill":
        remove_checkpoint(refused)
    assert run(whole, "--missing" if ending == "a kill" else "--from-line=2").returncode == 0
    assert client.mget(keys) == [b"night", b"day", b"day"] and not os.listdir(os.environ["TMPDIR"])


def test_the_last_row_of_each_key_wins_though_an_owner_is_killed(cluster, client):
    def lines(turn):
        return "".join(f"kill:{number},{turn}\n" for number in range(5000))

    with subprocess.Popen([TERCET, "import", "-", "--dir", cluster.dir], stdin=subprocess.PIPE, text=True) as running:
        running.stdin.writelines(["key,value\n", *map(lines, range(10))])
        wait_until(lambda: client.get("kill:0"), what="the import to begin")
        cluster.pause("write-2")
        running.stdin.write(lines(10))
        cluster.kill("write-2")
        running.stdin.writelines(map(lines, range(11, 13)))
    assert running.returncode == 0
    assert [json.loads(line)["value"] for line in export(cluster, "--prefix", "kill:")] == ["12"] * 5000
    cluster.start("write-2")
    cluster.wait_settled()


def test_after_a_refusal_no_acknowledged_row_is_sent_again_and_each_key_keeps_its_order(tmp_path):
    rows = [(f"key{number % 7}", f"value{number}") for number in range(50)]
    (tmp_path / "rows.csv").write_text("".join(f"{key},{value}\n" for key, value in [("key", "value"), *rows]))
    refusals, applied = ["value0", "value0", "value9", "value30"], []
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(30)
        command = [TERCET, "import", f"--connect=127.0.0.1:{server.getsockname()[1]}", tmp_path / "rows.csv"]
        with subprocess.Popen(["timeout", "60", *command]) as running, server.accept()[0] as connection:
            requests = connection.makefile()
            for header in requests:
                words = [requests.readline().strip() for _ in range(2 * int(header[1:]))][1::2]
                if words[0] != "IMPORT":
                    connection.sendall(b"+OK\r\n")
                elif words[-1] in refusals:
                    refusals.remove(words[-1])
                    connection.sendall(b"-CLUSTERDOWN away\r\n")
                else:
                    applied.append((words[1], words[-1]))
                    connection.sendall(b":1\r\n")
    assert running.returncode == 0
    assert sorted(applied, key=lambda row: row[0]) == sorted(rows, key=lambda row: row[0])


def test_an_export_that_fails_leaves_the_old_file(cluster, tmp_path):
    file = tmp_path / "out.jsonl"
    file.write_text("old")
    failed = tercet("export", "--out", file, "--connect", f"{cluster.host}:{cluster.port + 99}", check=False)
    assert failed.returncode == 1 and "refused" in failed.stderr
    assert [path.read_text() for path in tmp_path.iterdir()] == ["old"]


def test_an_export_syncs_its_new_name(cluster, tmp_path):
    trace = ["strace", "--follow-forks", "--decode-fds", "--trace=fsync,/^rename"]
    calls = cluster.run("export", "--out", tmp_path / "all", "--prefix", "none", launcher=trace).stderr
    assert re.search(rf"rename.*fsync\(\d+<{tmp_path}>", calls, re.DOTALL), calls


def test_an_export_that_was_cut_short_does_not_pass_for_whole(cluster, client):
    for number in range(3):
        client.set(f"cut:{number}", "v")
    lines = cluster.run("export", "--out", "-", "--prefix", "cut:").stdout.splitlines()
    for whole in (lines, lines[::-1], lines + lines):
        load(cluster, whole)
    for cut in ([], lines[:1], lines[:2], lines[:2] + lines, lines[1:]):
        refused = load(cluster, cut, check=False)
        assert refused.returncode == 1 and "cut short" in refused.stderr and "--from-line" not in refused.stderr
        remove_checkpoint(refused)
        load(cluster, cut, "--part")


def test_an_export_of_no_rows_is_empty_and_imports_until_its_file_is_written_again(cluster, tmp_path):
    try:
        os.setxattr(tmp_path, "user.trial", b"")
        keeps_marks = True
    except OSError:
        keeps_marks = False
    file = tmp_path / "none.jsonl"
    cluster.run("export", "--out", file, "--prefix", "no such key")
    assert file.read_bytes() == b""
    assert (cluster.run("import", file, check=False).returncode == 0) == keeps_marks
    time.sleep(0.05)  # A file's time has coarse steps.
    file.write_bytes(b"")  # As `export --out - >FILE` does if it fails.
    assert "cut short" in cluster.run("import", file, check=False).stderr


@pytest.mark.parametrize("rows", [1, 2])
def test_an_export_that_was_cut_at_any_byte_is_refused(cluster, client, rows):
    for number in range(rows):
        client.set(f"b{rows}{number}", "v")
    whole = cluster.run("export", "--out", "-", "--prefix", f"b{rows}").stdout

    def passes(text):
        done = tercet("import", "-", f"--connect={cluster.host}:{cluster.port}", input=text, check=False)
        assert "has not finished" not in done.stderr
        for checkpoint in Path(os.environ["TMPDIR"]).iterdir():
            checkpoint.unlink()
        return done.returncode == 0

    assert [size for size in range(len(whole) + 1) if passes(whole[:size])] == [len(whole) - 1, len(whole)]
    assert not passes(whole + whole[:whole.index("}") + 1])
    assert passes('{"key":"b","value":"v"}\n{"key":"b","value":"w"}') and passes('{"key": "b", "value": "v"}')


def test_a_prefix_is_text_and_never_empty(cluster, client):
    for key in ("p*[1]:a", "p*[1]:b", "px1:a"):
        client.set(key, "v")
    gateway = ["--connect", f"{cluster.host}:{cluster.port}"]
    assert "every key" in tercet("delete", "--prefix", "", *gateway, check=False).stderr
    assert tercet("delete", "--prefix", "p*[1]", "--dry-run", *gateway).stdout == "Keys that would be deleted: 2.\n"
    assert tercet("delete", "--prefix", "p*[1]", *gateway).stdout == "Keys deleted: 2.\n"
    assert list(client.scan_iter("p*")) == [b"px1:a"]


def test_the_examples_of_the_manual(cluster, client):
    client.execute_command("SET", "{m1}:kwh", "1042", "IFNEWER", 5)
    commands = re.search("```sh\n(.*?)```", MANUAL, re.DOTALL)[1].splitlines()
    said = [subprocess.check_output([TERCET, *shlex.split(line)[1:]], cwd=cluster.dir.parent) for line in commands]
    assert said[1] == b"Keys deleted: 1.\n" and client.get("{m1}:kwh") == b"1042"
    load(cluster, re.search("```csv\n(.*?)```", MANUAL, re.DOTALL)[1].splitlines())
    assert client.get("{m7}:tariff") == b"night, reduced"


def import_to_mock(file, answer, *flags):
    """`answer` gives the reply to the IMPORT of a key, or None to hang up."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(30)
        command = ["timeout", "60", TERCET, "import", f"--connect=127.0.0.1:{server.getsockname()[1]}", file]
        with subprocess.Popen([*command, *flags], stderr=subprocess.PIPE, text=True) as running:
            with server.accept()[0] as connection, connection.makefile() as requests:
                for header in requests:
                    words = [requests.readline().strip() for _ in range(2 * int(header[1:]))][1::2]
                    if (reply := answer(words[1]) if words[0] == "IMPORT" else "+OK") is None:
                        break
                    connection.sendall(f"{reply}\r\n".encode())
            errors = running.stderr.read()
    return running.returncode, errors


def test_a_csv_file_that_may_be_cut_short_gets_a_warning(tmp_path):
    (tmp_path / "rows.csv").write_text("key,value\na,1042\nb,10")
    status, errors = import_to_mock(tmp_path / "rows.csv", lambda _: ":1")
    assert status == 0 and "line 3 has no ending" in errors


def test_an_import_that_goes_on_as_advised_sends_no_acknowledged_row_again(tmp_path):
    def answer(key):
        return "-READONLY closed" if key == refused else applied.append(key) or ":1"

    rows, applied = tmp_path / "rows.csv", []
    rows.write_text("key,value\na,1\nb,2\nc,3\nd,4\ne,5\nf,6\ng,7\n")
    advice = []
    for refused in ["b", "b", None]:
        advice = import_to_mock(rows, answer, *advice)[1].split(" add ")[-1].split()
    assert applied == [*"acdefg", "b"]


@pytest.mark.parametrize("doubt", ["-UNCERTAIN the write may or may not be applied", None])
def test_an_import_undoes_no_write_that_followed_an_uncertain_row(tmp_path, doubt):
    def run(first_replies, *flags):
        sent = []
        return sent, *import_to_mock(rows, lambda key: sent.append(key) or first_replies.pop(key, ":1"), *flags)

    rows = tmp_path / "rows.csv"
    rows.write_text("key,value\na,1\nb,2\nc,3\nc,4\n")
    sent, status, errors = run({"a": "-CLUSTERDOWN away", "c": doubt})
    assert sent == [*"abc"] and status == 1 and "1 of the rows may or may not be loaded" in errors and ": 4." in errors
    without, again = (advice.split() for advice in re.findall(r"add (--from-line [^.]*)", errors))
    assert run({}, *without)[:2] == ([*"ac"], 0)
    assert run({}, *again)[:2] == ([*"acc"], 0)


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
@pytest.mark.parametrize("rows, first_line, signalled_at", [(100, 1, 50), (100, 10, 50), (60_000, 1, 25_000)])
def test_a_second_run_of_a_killed_import_loads_no_row_again_unasked(tmp_path, how, rows, first_line, signalled_at):
    def run(*flags, signal_at=None):
        sent = []
        with subprocess.Popen([*command, *flags], stderr=subprocess.PIPE, text=True) as running:
            with server.accept()[0] as connection, connection.makefile() as requests, suppress(OSError, ValueError):
                for header in requests:
                    words = [requests.readline().strip() for _ in range(2 * int(header[1:]))][1::2]
                    if words[0] == "IMPORT" and words[-1] == "v":
                        sent.append(int(words[1]))
                        if sent[-1] == signal_at:
                            running.send_signal(how)
                    connection.sendall(b":1\r\n")
            return sent, running.stderr.read(), running.wait()

    lines = range(2, rows + 2)
    (tmp_path / "rows.csv").write_text("key,value\n" + "".join(f"{line},v\n" for line in lines))
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.settimeout(30)
        command = [TERCET, "import", f"--connect=127.0.0.1:{server.getsockname()[1]}", tmp_path / "rows.csv"]
        loaded, _, status = run(f"--from-line={first_line}", signal_at=signalled_at)
        if status != 0:  # A small file has been read whole before a polite signal comes.
            sent, errors, status = run(f"--from-line={first_line}")
            assert (sent, status) == ([], 1) and "has not finished" in errors
            choices = [advice.split() for advice in re.findall(r"add (--from-line [^.]*)", errors)]
            sent, _, status = run(*choices[0])
            assert status == 0 and not set(sent) & set(loaded)
            if how == signal.SIGKILL:
                assert len(loaded + sent) > rows - 18_000 and set(run(*choices[1])[0] + loaded) >= set(lines[10:])
            loaded += sent
        assert how == signal.SIGKILL or loaded == [line for line in lines if line >= first_line]
    assert os.listdir(tmp_path) == ["rows.csv"]


@pytest.mark.parametrize("first", [[], ["--from-line=2"]])
def test_no_earlier_command_passes_for_the_choice_to_send_doubtful_rows_again(tmp_path, first):
    file = tmp_path / "rows.jsonl"
    file.write_text('{"key":"a","value":"v"}\n{"key":"b","value":"v"}\n')
    commands = [first]
    for _ in range(3):
        _, errors = import_to_mock(file, lambda _: None, "--part", *commands[-1])
        for flags in commands:
            assert "has not finished" in import_to_mock(file, lambda _: ":1", "--part", *flags)[1]
        commands.append(re.findall(r"add (--from-line [^.]*)", errors)[-1].split())
    assert import_to_mock(file, lambda _: ":1", "--part", *commands[-1])[0] == 0


BEHIND_A_FENCE = "so it was not sent; an earlier command of this connection and slot was refused"


@pytest.mark.parametrize("fate", ["it was not sent", "it was left out", BEHIND_A_FENCE])
def test_a_row_that_surely_did_not_run_is_sent_again(tmp_path, fate):
    (tmp_path / "rows.csv").write_text("key,value\na,1\n")
    replies = [":1", f"-UNCERTAIN it may be a repeat; {fate}"]
    assert import_to_mock(tmp_path / "rows.csv", lambda _: replies.pop()) == (0, "") and not replies


def test_an_import_waits_out_an_outage_that_outlasts_the_gateways_deadline_and_applies_each_row_once(tmp_path):
    with Cluster(tmp_path / "cluster", shards=2, write=2, gateway=1) as cluster:
        client, writers = redis.Redis(cluster.host, cluster.port), ["write-1", "write-2"]
        command = [TERCET, "import", "-", "--missing", f"--connect={cluster.host}:{cluster.port}"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as running:
            running.stdin.writelines(["key,value\n", *(f"{number},v\n" for number in range(20_000))])
            running.stdin.flush()
            wait_until(lambda: client.get("0"), what="the import to begin")
            for name in writers:
                cluster.pause(name)
            running.stdin.close()
            time.sleep(13)
            for name in writers:
                cluster.kill(name)
            cluster.up()
            assert running.stdout.read() == "Rows loaded: 20000. Rows skipped: 0.\n"
        assert cluster.metrics("gateway-1").get('tercet_events_total{event="gateway.write_in_doubt"}', 0) > 0
        assert cluster.metrics("gateway-1").get('tercet_events_total{event="gateway.write_uncertain"}', 0) == 0
        assert running.returncode == 0 and len(export(cluster)) == 20_000
