"""`tercet rollback`, and --match for `export` and `delete`."""

import json
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from datetime import datetime, timedelta, timezone
from pathlib import Path
from typing import Any

import pytest
import redis

from faults.rig import shifted_clocks
from ops.test_archive import follow_manual, read, refusal
from support.cluster import TERCET, Cluster, tercet, wait_until
from support.meddler import REFUSE, meddling
from support.mock_s3 import MockS3

LATER = 4_000_000_000_000
LARGE = os.urandom(20_000)
PACKED = b"a value that compresses " * 2000
PRINT_PEAK_KIB = """import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss, file=sys.stderr)"""


@pytest.fixture(autouse=True)
def folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    monkeypatch.chdir(tmp_path)
    yield
    shutil.rmtree(tmp_path)


def new_cluster(name: str = "cluster", **shape: Any) -> Cluster:
    return Cluster(Path(name).absolute(), {"hand_off_after": "1s"}, **{"shards": 4, "gateway": 1, **shape})


def send(cluster: Cluster, commands: list[tuple[Any, ...]], **options: Any) -> list[Any]:
    with redis.Redis(cluster.host, cluster.port, **options) as client:
        client.response_callbacks.clear()
        pipeline = client.pipeline(transaction=False)
        for command in commands:
            pipeline.execute_command(*command)
        return list(pipeline.execute())


def set_all(cluster: Cluster, keys: list[str], value: Any, **options: Any) -> None:
    send(cluster, [("SET", key, value) for key in keys], **options)


def values(cluster: Cluster, keys: list[str], **options: Any) -> list[Any]:
    return send(cluster, [("GET", key) for key in keys], **options)


def settle(cluster: Cluster) -> None:
    """Waits until all writes are in deep files, so that a base has them."""
    time.sleep(1)
    cluster.wait_status(lambda status: status["debt_bytes"] == 0)


def next_second() -> str:
    """One that begins well after all writes so far, and well before those to come."""
    second = int(time.time() + 1.3)
    time.sleep(second + 0.3 - time.time())
    return datetime.fromtimestamp(second, timezone.utc).strftime("%FT%TZ")


def make_mistake(cluster: Cluster, keys: list[str], place: str = "history", **options: Any) -> list[str]:
    """Returns the command that undoes it."""
    to = next_second()
    set_all(cluster, keys, "bad", **options)
    return ["rollback", f"--from={place}", f"--to={to}", f"--until={next_second()}"]


def counts(put_back: int, left: int, back_already: int = 0) -> str:
    said = f"Keys put back: {put_back}. Keys left, as they have changed since: {left}."
    return said + f" Keys back already: {back_already}." * (back_already > 0) + "\n"


@contextmanager
def relay(cluster: Cluster, before: Callable[[bytes], None]) -> Iterator[str]:
    """Gives --connect for one connection to the gateway. `before` sees each piece before the gateway does."""
    def pump(source: socket.socket, target: socket.socket, look: Callable[[bytes], None]) -> None:
        with suppress(OSError):
            while piece := source.recv(65536):
                look(piece)
                target.sendall(piece)

    def serve() -> None:
        with listener.accept()[0] as near, socket.create_connection((cluster.host, cluster.port)) as far:
            threading.Thread(target=pump, args=(far, near, lambda piece: None), daemon=True).start()
            pump(near, far, before)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve, daemon=True).start()
        yield f"--connect=127.0.0.1:{listener.getsockname()[1]}"


def at_first(steps: dict[bytes, Callable[[], Any]]) -> Callable[[bytes], None]:
    """Takes each step when its command is first seen."""
    def look(piece: bytes) -> None:
        for command in [command for command in steps if b"\n%s\r" % command in piece]:
            steps.pop(command)()
    return look


def test_the_manuals_examples_work_as_written(capfd: pytest.CaptureFixture[str]) -> None:
    with new_cluster() as cluster:
        set_all(cluster, ["{m1}:tariff", "{m2}:tariff", "{m1}:lp:202701091200", "{m1}:lp:202701101200", "x{e17}"], "a")
        follow_manual("Start the archive", "Undo a rollout")
        assert counts(1, 1) in capfd.readouterr().out
        assert values(cluster, ["{m1}:tariff", "{m2}:tariff"]) == [b"a", b"corrected"]
        assert read("left.jsonl") == {"{m2}:tariff": {"value": "a"}}
        follow_manual("Choosing keys", page="export.md")
        assert "Keys that would be deleted: 1." in capfd.readouterr().out
        assert list(read("day.jsonl")) == ["{m1}:lp:202701091200"]


OLD, BAD, DEL = ("SET", "old"), ("SET", "bad"), ("DEL",)
OLD_5, BAD_7 = (*OLD, "IFNEWER", 5), (*BAD, "IFNEWER", 7)
OLD_TILL_2 = (*OLD, "PXAT", LATER + 2)
SOON = "soon"  # A deadline that passes after the period, and before the rollback.
# The commands before the period, in it and after it. Then the verdict, and the value, deadline and version at the end.
CASES: dict[str, tuple[Any, ...]] = {
    "changed": ([OLD], [BAD], [], "back", b"old", -1, None),
    "changed twice": ([OLD], [("SET", "worse"), BAD], [], "back", b"old", -1, None),
    "created": ([], [BAD], [], "back", None, -2, None),
    "created again": ([OLD, DEL], [BAD], [], "back", None, -2, None),
    "deleted": ([OLD], [DEL], [], "back", b"old", -1, None),
    "empty": ([("SET", "")], [DEL], [], "back", b"", -1, None),
    "large": ([("SET", LARGE)], [("SET", PACKED)], [], "back", LARGE, -1, None),
    "packed": ([("SET", PACKED)], [("SET", LARGE)], [], "back", PACKED, -1, None),
    "untouched": ([OLD], [], [], None, b"old", -1, None),
    "changed back": ([OLD], [BAD, OLD], [], None, b"old", -1, None),
    "created and deleted": ([], [BAD, DEL], [], None, None, -2, None),
    "written only later": ([OLD], [], [BAD], None, b"bad", -1, None),
    "versioned": ([OLD_5], [BAD_7], [], "back", b"old", -1, b"7"),
    "versioned creation": ([], [BAD_7], [], "back", None, -2, b"7"),
    "versioned deletion": ([OLD_5], [("DELIFNEWER", 7)], [], "back", b"old", -1, b"7"),
    "redelivered": ([OLD_5], [BAD_7], [BAD_7], "back", b"old", -1, b"7"),
    "lost its version": ([OLD_5], [BAD], [], "back", b"old", -1, b"5"),
    "lost only its version": ([OLD_5], [OLD], [], "back", b"old", -1, b"5"),
    "lost its version and deadline": ([(*OLD_5, "PXAT", LATER)], [BAD, DEL], [], "back", b"old", LATER, b"5"),
    "lost a deletion's version": ([("DELIFNEWER", 5)], [BAD], [], "back", None, -2, b"5"),
    "got a lower version": ([OLD_5], [BAD, (*BAD, "IFNEWER", 3)], [], "back", b"old", -1, b"5"),
    "lost its version again": ([OLD_5], [OLD], [OLD], "left", b"old", -1, None),
    "lost its deadline": ([(*OLD, "PXAT", LATER)], [BAD], [], "back", b"old", LATER, None),
    "got a deadline": ([OLD], [("PEXPIREAT", LATER)], [], "back", b"old", -1, None),
    "expired by mistake": ([OLD], [("PEXPIREAT", SOON)], [], "back", b"old", -1, None),
    "would have expired": ([(*OLD, "PXAT", SOON)], [BAD], [], "back", None, -2, None),
    "corrected": ([OLD], [BAD], [("SET", "new")], "left", b"new", -1, None),
    "same bytes later": ([OLD], [BAD], [BAD], "left", b"bad", -1, None),
    "same bytes created later": ([], [BAD], [BAD], "left", b"bad", -1, None),
    "there and back later": ([OLD], [BAD], [("SET", "new"), BAD], "left", b"bad", -1, None),
    "higher version later": ([OLD_5], [BAD_7], [(*BAD, "IFNEWER", 9)], "left", b"bad", -1, b"9"),
    "deadline later": ([OLD], [BAD], [("PEXPIREAT", LATER)], "left", b"bad", LATER, None),
    "deleted later": ([OLD], [BAD], [DEL], "left", None, -2, None),
    "created later": ([OLD], [DEL], [BAD], "left", b"bad", -1, None),
    "created and deleted later": ([OLD], [DEL], [BAD, DEL], "left", None, -2, None),
    "created and expired later": ([OLD], [DEL], [(*BAD, "PXAT", SOON)], "left", None, -2, None),
    "deleted twice": ([OLD], [DEL], [("DELIFNEWER", 9)], "left", None, -2, b"9"),
    "deleted again": ([OLD], [DEL], [DEL], "left", None, -2, None),
    "unlinked again": ([OLD_5], [DEL], [("UNLINK",)], "left", None, -2, b"5"),
    "taken again": ([OLD], [DEL], [("GETDEL",)], "left", None, -2, None),
    "expired again": ([OLD], [DEL], [(*BAD, "PXAT", 1)], "left", None, -2, None),
    "expired by a span": ([OLD], [DEL], [("EXPIRE", 0)], "left", None, -2, None),
    "expired by a time": ([OLD], [DEL], [("PEXPIREAT", SOON, "NX")], "left", None, -2, None),
    "taken and expired": ([OLD], [DEL], [("GETEX", "PXAT", 1)], "left", None, -2, None),
    "expired soon": ([OLD], [DEL], [("PEXPIREAT", SOON)], "left", None, -2, None),
    "expired at once": ([OLD], [DEL], [("PEXPIRE", 1)], "left", None, -2, None),
    "expired and taken": ([OLD], [DEL], [("GETEX", "PXAT", SOON), ("GETEX", "EX", 3600)], "left", None, -2, None),
    "shortened": ([OLD], [DEL], [("PEXPIREAT", LATER + n) for n in (2, 0, 1)], "back", b"old", LATER, None),
    "taken and shortened": ([OLD_TILL_2], [DEL], [("GETEX", "PXAT", LATER)], "back", b"old", LATER, None),
    "prolonged": ([OLD_TILL_2], [DEL], [("EXPIRE", 4 * 10**9), ("PEXPIREAT", LATER + 3)], "back", b"old", LATER + 2,
                  None),
    "taken and prolonged": ([OLD_TILL_2], [DEL], [("GETEX", "EX", 4 * 10**9)], "back", b"old", LATER + 2, None),
    "not expired": ([OLD], [DEL], [("EXPIRE", 0, "XX"), ("GETEX",)], "back", b"old", -1, None),
    "deleted twice by mistake": ([OLD], [DEL, DEL], [], "back", b"old", -1, None),
    "not deleted again": ([OLD], [DEL], [("DELIFEQ", "old"), ("PERSIST",)], "back", b"old", -1, None),
    "persisted again": ([(*OLD, "PXAT", LATER)], [("PERSIST",)], [("PERSIST",)], "left", b"old", -1, None),
    "deleted before its deadline": ([OLD], [("PEXPIREAT", SOON)], [DEL], "left", None, -2, None),
}


def test_it_undoes_the_period_and_no_later_write() -> None:
    soon = 0

    def play(stage: int, *homes: str) -> None:
        send(cluster, [(command, f"{home}:{name}", *(soon if word == SOON else word for word in words))
                       for home in homes for name, case in CASES.items() for command, *words in case[stage]])

    def state(key: str) -> list[Any]:
        return send(cluster, [(command, key) for command in ("GET", "PEXPIRETIME", "GETVERSION")])

    with new_cluster() as cluster:
        soon = int(time.time() + 20) * 1000
        play(0, "base", "other")
        settle(cluster)
        cluster.run("archive", "start", "--to=history")
        play(0, "log")
        to = next_second()
        play(1, "base", "log", "other")
        command = ["rollback", "--from=history", f"--to={to}", f"--until={next_second()}", "--match=base:*",
                   "--match=l?[f-h]:*"]
        play(2, "base", "log")
        time.sleep(max(0, soon / 1000 + 1 - time.time()))

        back, left = ([f"{home}:{name}" for name, case in CASES.items() if case[3] == verdict
                       for home in ("base", "log")] for verdict in ("back", "left"))
        said = cluster.run(*command, "--dry-run").stdout
        assert said.replace("that would be ", "") == counts(len(back), len(left)) != said
        assert values(cluster, ["base:changed"]) == [b"bad"]
        for expected in (counts(len(back), len(left)), counts(0, len(left), len(back))):
            assert cluster.run(*command, "--skipped=left.jsonl").stdout == expected
            assert sorted(read("left.jsonl")) == sorted(left)
            assert send(cluster, [("SET", "log:versioned", "bad", "IFNEWER", 7)]) == [None]
            for home in ("base", "log"):
                assert {name: state(f"{home}:{name}") for name in CASES} == {n: list(c[4:]) for n, c in CASES.items()}
        assert values(cluster, ["other:changed"]) == [b"bad"]


def test_writes_that_the_archive_does_not_have_yet_are_kept() -> None:
    keys = ["at the start", "version", "deadline", "value", "created", "plain"]
    with new_cluster() as cluster:
        cluster.run("archive", "start", "--to=history")
        set_all(cluster, keys[:4] + keys[5:], "old")
        command = make_mistake(cluster, keys)
        time.sleep(3)
        steps = {b"INFO": lambda: set_all(cluster, ["at the start"], "bad"),
                 b"GET": lambda: send(cluster, [("SET", "version", "bad", "IFNEWER", 1), ("EXPIRE", "deadline", 999)]),
                 b"IFEQ": lambda: set_all(cluster, ["value", "created"], "new")}
        with relay(cluster, at_first(steps)) as connect:
            assert tercet(*command, "--match=*", connect).stdout == counts(1, 5)
        assert values(cluster, keys) == [b"bad", b"bad", b"bad", b"new", b"new", b"old"]


def test_deadlines_that_the_archive_does_not_have_yet_are_kept_and_endless_ones_hold_nothing_up() -> None:
    def slide() -> None:
        while not done.wait(0.02):
            send(cluster, [("GETEX", "sliding", "EX", 3600)])

    keys, done = ["ended", "shortened", "sliding"], threading.Event()
    with new_cluster() as cluster:
        cluster.run("archive", "start", "--to=history")
        set_all(cluster, keys, "old")
        to = next_second()
        send(cluster, [("DEL", key) for key in keys])
        command = ["rollback", "--from=history", f"--to={to}", f"--until={next_second()}", "--match=*"]
        slider = threading.Thread(target=slide)
        slider.start()
        last = [("PEXPIRE", "ended", 1), ("PEXPIREAT", "shortened", LATER)]
        try:
            with relay(cluster, at_first({b"SET": lambda: send(cluster, last)})) as connect:
                assert tercet(*command, connect).stdout == counts(2, 1)
        finally:
            done.set()
            slider.join()
        assert values(cluster, keys) == [None, b"old", b"old"]
        assert send(cluster, [("PEXPIRETIME", "shortened")]) == [LATER]


def test_a_versioned_write_between_its_read_and_its_write_is_kept() -> None:
    keys = ["same value", "first version", "deleted twice", "highest version"]
    with new_cluster() as cluster:
        cluster.run("archive", "start", "--to=history")
        set_all(cluster, keys, "old")
        to = next_second()
        send(cluster, [("SET", keys[0], "bad", "IFNEWER", 7), ("SET", keys[1], "bad"), ("DELIFNEWER", keys[2], 7),
                       ("SET", keys[3], "bad", "IFNEWER", 2**64 - 1)])
        command = ["rollback", "--from=history", f"--to={to}", f"--until={next_second()}", "--match=*"]
        later = [("SET", keys[0], "bad", "IFNEWER", 8), ("SET", keys[1], "bad", "IFNEWER", 0),
                 ("DELIFNEWER", keys[2], 8)]
        with relay(cluster, at_first({b"SET": lambda: send(cluster, later)})) as connect:
            assert tercet(*command, connect).stdout == counts(1, 3)
        assert values(cluster, keys) == [b"bad", b"bad", None, b"old"]


def test_a_deletion_of_a_range_keeps_the_keys_that_it_passed_deleted() -> None:
    keys = ["{a}1", "{a}2", "{b}1", "{b}2", "{b}3", "{c}1", "{c}3", "{d}1"]
    with new_cluster() as cluster:
        cluster.run("archive", "start", "--to=history")
        set_all(cluster, [*keys, "{c}2"], "old")
        to = next_second()
        send(cluster, [("DEL", key) for key in keys])
        until = next_second()
        assert send(cluster, [("DELPREFIX", "{a}"), ("DELRANGE", "{b}2", "{b}3"), ("DELPREFIX", "{c}", "LIMIT", 1),
                              ("DELPREFIX", "{d}", "LIMIT", 0)]) == [0, 0, 1, 0]
        cluster.run("rollback", "--from=history", f"--to={to}", f"--until={until}", "--match=*")
        assert [key for key, value in zip(keys, values(cluster, keys)) if value] == ["{b}1", "{b}3", "{c}3", "{d}1"]


def test_a_version_that_was_forgotten_before_the_mistake_does_not_come_back() -> None:
    with Cluster(Path("cluster").absolute(), {"keep_versions_for": "1s"}, shards=1, gateway=1) as cluster:
        cluster.run("archive", "start", "--to=history")
        send(cluster, [("DELIFNEWER", "key", 5)])
        wait_until(lambda: send(cluster, [("GETVERSION", "key")]) == [None])
        command = make_mistake(cluster, ["key"])
        cluster.run("config", "set", "keep_versions_for=1h")
        assert cluster.run(*command, "--match=key").stdout == counts(1, 0)
        assert send(cluster, [("GET", "key"), ("GETVERSION", "key")]) == [None, None]


@pytest.mark.parametrize("at_the_last_moment", [False, True])
def test_a_deletion_by_pattern_keeps_exactly_the_absent_keys_that_it_covered_deleted(at_the_last_moment: bool) -> None:
    def erase() -> None:
        for flags in (["--prefix={a}"], ["--prefix=wide:"], ["--match=*:e17"], ["--match=half*", "--slots=0-8191"],
                      ["--prefix={b}", "--dry-run"]):
            assert ": 0." in cluster.run("delete", *flags).stdout

    erased, others = ["{a}1", "wide:1", "wide:2", "x:e17", "half{b}"], ["{b}1", "wider", "x:e18", "half{a}"]
    with new_cluster() as cluster:
        cluster.run("archive", "start", "--to=history")
        set_all(cluster, erased + others, "old")
        to = next_second()
        assert ": 9." in cluster.run("delete", "--match=*").stdout
        command = ["rollback", "--from=history", f"--to={to}", f"--until={next_second()}", "--match=*"]
        with relay(cluster, at_first({b"SET" if at_the_last_moment else b"INFO": erase})) as connect:
            assert tercet(*command, connect).stdout == counts(len(others), len(erased))
        assert values(cluster, erased + others) == [None] * len(erased) + [b"old"] * len(others)


@pytest.mark.parametrize("refused", [b"SCANFROM", b"DEL"])
def test_a_deletion_by_pattern_that_failed_holds_back_no_live_key(refused: bytes) -> None:
    keys = ["{t}live", "{t}absent"]
    with new_cluster() as cluster:
        cluster.run("archive", "start", "--to=history")
        set_all(cluster, keys, "old")
        to = next_second()
        send(cluster, [("SET", keys[0], "bad"), ("DEL", keys[1])])
        command = ["rollback", "--from=history", f"--to={to}", f"--until={next_second()}", "--match=*"]
        with meddling(cluster.port, lambda words: REFUSE if words[0] == refused else None) as port:
            said = refusal("delete", "--prefix={t}", f"--connect=127.0.0.1:{port}")
        announced = refused == b"DEL"
        assert ("A rollback may still leave deleted" in said) == announced
        cluster.run(*command)
        assert values(cluster, keys) == [b"old", None if announced else b"old"]


def test_many_later_ranges_over_many_keys_do_not_hold_it_up() -> None:
    queue = [f"{{q}}{number:05}" for number in range(40_000)]
    with new_cluster(shards=64) as cluster:  # So that each shard has little room for ranges.
        cluster.run("archive", "start", "--to=history")
        set_all(cluster, queue, "old")
        to = next_second()
        send(cluster, [("DELPREFIX", "{q}")])
        until = next_second()
        settle(cluster)
        send(cluster, [("DELRANGE", "{q}", queue[30_000 - number]) for number in range(5000)])
        send(cluster, [("DELPREFIX", key) for key in queue[30_000::2]])
        done = cluster.run("rollback", "--from=history", f"--to={to}", f"--until={until}", "--match={q}*",
                           launcher=["prlimit", "--cpu=15"])  # A pass over the keys for each range takes a minute.
        assert done.stdout == counts(5000, 35_000)
        assert values(cluster, queue) == [None] * 30_000 + [None, b"old"] * 5000


@pytest.mark.parametrize("moment", [b"UNWRITTEN", b"GET", b"IFEQ"])
@pytest.mark.parametrize("fails_over", [False, True])
def test_a_last_write_that_changes_nothing_is_kept(moment: bytes, fails_over: bool) -> None:
    keys = ["same value", "deleted again", "{range}:deleted", "plain"]

    def write_again() -> None:
        send(cluster, [("SET", keys[0], "bad"), ("DEL", keys[1]), ("DELPREFIX", "{range}")])
        if fails_over:
            cluster.kill("write-1")

    with new_cluster(write=3) as cluster:
        cluster.run("archive", "start", "--to=history")
        set_all(cluster, keys, "old")
        to = next_second()
        send(cluster, [("SET", keys[0], "bad"), ("DEL", keys[1]), ("DEL", keys[2]), ("SET", keys[3], "bad")])
        command = ["rollback", "--from=history", f"--to={to}", f"--until={next_second()}", "--match=*"]
        with relay(cluster, at_first({moment: write_again})) as connect:
            assert tercet(*command, connect).stdout == counts(1, 3)
        assert values(cluster, keys) == [b"bad", None, None, b"old"]


def test_a_key_that_has_expired_goes_back_though_the_commands_clock_is_behind(tmp_path: Path) -> None:
    environment_of, _ = shifted_clocks(tmp_path)
    keys = ["expired", "deleted at the last moment"]
    with new_cluster() as cluster:
        cluster.run("archive", "start", "--to=history")
        set_all(cluster, keys, "old")
        to = next_second()
        send(cluster, [("EXPIRE", keys[0], 8), ("EXPIRE", keys[1], 999)])
        command = ["rollback", "--from=history", f"--to={to}", f"--until={next_second()}", "--match=*"]
        wait_until(lambda: values(cluster, keys[:1]) == [None])
        behind = ["env", *environment_of("command"), "CLOCK_SECONDS=-9"]
        with relay(cluster, at_first({b"GET": lambda: send(cluster, [("DEL", keys[1])])})) as connect:
            assert tercet(*command, connect, launcher=behind).stdout == counts(1, 1)
        assert values(cluster, keys) == [b"old", None]


def test_deletions_of_absent_keys_take_no_lasting_room() -> None:
    def bytes_in(*folders: str) -> int:
        return sum(path.stat().st_size for folder in folders for path in Path("cluster").glob(f"*/{folder}/*"))

    with new_cluster() as cluster:
        for _ in range(20):
            assert set(send(cluster, [("DEL", os.urandom(4000)) for _ in range(1000)])) == {0}
        cluster.wait_status(lambda status: status["debt_bytes"] == 0)
        assert bytes_in("top", "deep") == 0 < bytes_in("log")


def test_it_goes_on_after_a_kill_and_through_a_failover_and_a_resize() -> None:
    keys = [f"{{m{number}}}:tariff" for number in range(80_000)]
    with new_cluster(shards=8, write=3) as cluster:
        send(cluster, [("SET", key, key) for key in keys])
        settle(cluster)
        cluster.run("archive", "start", "--to=history")
        cluster.kill("backup-1")
        cluster.start("backup-1")
        cluster.wait_settled()
        command = [*make_mistake(cluster, keys), "--match=*}:tariff", "--skipped=left.jsonl"]
        set_all(cluster, keys[::1000], "bad")

        forwarded, killed = [0], threading.Event()

        def hold_all_but_the_first_writes(piece: bytes) -> None:
            if sum(forwarded) >= 100:
                killed.wait()
            forwarded.append(piece.count(b"\nIFEQ\r"))

        with relay(cluster, hold_all_but_the_first_writes) as connect:
            first = subprocess.Popen([TERCET, *command, connect])
            try:
                wait_until(lambda: sum(forwarded) >= 100, timeout=120)
                wait_until(lambda: set(values(cluster, keys)) != {b"bad"})
            finally:
                first.kill()
                killed.set()
            assert first.wait(120) == -9

        def disturb() -> None:
            cluster.add("write")
            time.sleep(5)
            cluster.kill("write-1")

        with relay(cluster, at_first({b"IFEQ": disturb})) as connect:
            done = tercet(*command, connect)
        assert "The log has been read up to 20" in done.stderr
        put_back, left, back_already = (int(part.split()[-1]) for part in done.stdout.split(".")[:3])
        assert (put_back + back_already, left) == (79_920, 80) and put_back > 70_000
        assert sorted(read("left.jsonl")) == sorted(keys[::1000])
        assert values(cluster, keys) == [key.encode() if i % 1000 else b"bad" for i, key in enumerate(keys)]
        assert not list(Path().glob("tercet-scratch-*"))


def test_its_memory_does_not_grow_with_the_values() -> None:
    def write(keys: list[str], filler: bytes) -> None:
        for key in keys:
            set_all(cluster, [key], key.encode() + filler)

    old, keys = os.urandom(2**20), [f"m{number}" for number in range(300)]
    with new_cluster() as cluster:
        write(keys[:200], old)
        settle(cluster)
        cluster.run("archive", "start", "--to=history")
        write(keys[200:], old)
        to = next_second()
        write(keys[::3], old[::-1])
        set_all(cluster, keys[1::3] + keys[2::3], "bad")
        done = cluster.run("rollback", "--from=history", f"--to={to}", f"--until={next_second()}", "--match=m*",
                           launcher=[sys.executable, "-c", PRINT_PEAK_KIB])
        assert done.stdout == counts(300, 0) and int(done.stderr.split()[-1]) < 300 * 1024
        assert all(values(cluster, [key]) == [key.encode() + old] for key in keys)


def test_a_mistyped_command_names_the_cause_and_changes_nothing() -> None:
    with new_cluster() as cluster, new_cluster("other") as other:
        cluster.run("archive", "start", "--to=history")
        _, place, to, until = make_mistake(cluster, ["{m1}:fw"])
        first, last = (datetime.fromisoformat(flag.split("=")[1]) for flag in (to, until))
        match = "--match=*}:fw"
        for cause, *flags in [
            ("--match", to, until),
            ("--until", to, match),
            ("does not end in a zone", to[:-1], until, match),
            ("is not a time", "--to=10 minutes ago", until, match),
            ("is not a whole second", to.replace("Z", ".250Z"), until, match),
            ("a second run would undo later writes", to, "--until=now", match),
            ("--to must be before the mistake", f"--to={last}", f"--until={first}", match),
            ("check its zone", to, until.replace("Z", "-02:00"), match),
            ("--to: the archive can't be read at", f"--to={first - timedelta(hours=1):%F %H:%M} UTC", until, match),
            ("it is empty", to, until, "--match", ""),
            ("--skipped has no value before --dry-run", to, until, match, "--skipped=", "--dry-run"),
            ("has a [ with no ]", to, until, "--match={m[1}*"),
            ("write [^", to, until, "--match={m[!2]}*"),
            ("ends in a backslash", to, until, "--match=*\\"),
            ("matches '*}:wf*'", to, until, match, "--match=*}:wf*"),
            ("add a *", to, until, "--match={m1}"),
            ("no regular expression", to, until, "--match=.*:fw"),
            ("quotes", to, until, "--match='*}:fw'"),
            ("U+200B", to, until, "--match=*}:fw\u200b"),
            ("no key of these slots", to, until, match, "--slots=0-1"),
            ("no/left.jsonl", to, until, match, "--skipped=no/left.jsonl"),
        ]:
            assert cause in refusal("rollback", place, *flags, "--dir=cluster")
        assert tercet("rollback", place, to, until, "--match=none", "--dir=cluster", check=False).returncode == 1
        set_all(other, ["{m1}:fw"], "bad")
        assert "holds the archive of cluster" in refusal("rollback", place, to, until, match, "--dir=other")
        assert values(cluster, ["{m1}:fw"]) == values(other, ["{m1}:fw"]) == [b"bad"]
        zone = timezone(timedelta(hours=5, minutes=30))
        assert cluster.run("rollback", place, f"--to={first.astimezone(zone):%F %T %z}", f"--until={last}",
                           match).stdout == counts(1, 0)


def test_it_refuses_an_archive_that_may_lack_later_writes() -> None:
    with new_cluster() as cluster:
        cluster.run("archive", "start", "--to=history")
        command = [*make_mistake(cluster, ["key"]), "--match=key", "--dir=cluster"]
        set_all(cluster, ["key"], "bad")
        time.sleep(4)
        hidden = [path for path in Path("history/log").glob("*/*") if b"key" in path.read_bytes()]
        last = max(hidden, key=lambda path: path.stat().st_mtime)
        last.rename("aside")
        assert f"{last.name} is missing" in refusal(*command)
        Path("aside").rename(last)

        cluster.run("archive", "stop")
        assert "shows the archive on" in refusal(*command)
        set_all(cluster, ["key"], "bad")
        settle(cluster)
        cluster.run("archive", "start", "--to=history")
        assert "has a hole" in refusal(*command)
        assert values(cluster, ["key"]) == [b"bad"]


def test_it_refuses_a_period_from_when_the_cluster_was_a_standby() -> None:
    with new_cluster("source", shards=2) as source, new_cluster(shards=2) as cluster:
        source.run("archive", "start", "--to=theirs")
        set_all(source, ["key"], "old")
        with subprocess.Popen([TERCET, "restore", "--dir=cluster", "--from=theirs", "--follow"]) as follower:
            try:
                wait_until(lambda: "2 following" in cluster.run("status", check=False).stdout)
                cluster.run("archive", "start", "--to=history")
                command = make_mistake(source, ["key"])
                source.run("demote")
                cluster.run("promote")
            finally:
                follower.terminate()
        assert "has been a standby" in refusal(*command, "--match=key", "--dir=cluster")
        set_all(cluster, ["key"], "good")
        assert cluster.run(*make_mistake(cluster, ["key"]), "--match=key").stdout == counts(1, 0)


def test_it_obeys_users_and_tls() -> None:
    reads = "+info +get +getversion +pexpiretime"
    writes = "+multi +exec +set +delifeq"
    users = {"admin": "allkeys +@all", "undoer": f"~a:* {reads} {writes}", "reader": f"%R~a:* {reads}",
             "unguarded": f"~a:* {reads} {writes} -multi"}
    Path("users").write_text("".join(f"user {name} on >secret-of-the-test {rules}\n" for name, rules in users.items()))
    Path("password").write_text("secret-of-the-test")
    with new_cluster(tls=True, **{"users-file": Path("users").absolute()}) as cluster:
        admin = dict(username="admin", password="secret-of-the-test", ssl=True, ssl_ca_certs=cluster.ca_file)
        cluster.run("archive", "start", "--to=history")
        set_all(cluster, ["a:1", "b:1"], "old", **admin)
        command = [*make_mistake(cluster, ["a:1", "a:2", "b:1"], **admin), f"--connect={cluster.host}:{cluster.port}"]
        tls, login = f"--tls-ca-file={cluster.ca_file}", "--password-file=password"
        assert "needs TLS" in refusal(*command, "--match=a:*", login, "--user=undoer")
        assert "NOAUTH" in refusal(*command, "--match=a:*", tls)
        assert "NOPERM" in refusal(*command, "--match=b:*", tls, login, "--user=undoer")
        assert "NOPERM" in refusal(*command, "--match=a:*", tls, login, "--user=reader")
        assert "NOPERM" in refusal(*command, "--match=a:*", tls, login, "--user=unguarded")
        assert "put back: 2" in tercet(*command, "--match=a:*", tls, login, "--user=reader", "--dry-run").stdout
        assert tercet(*command, "--match=a:*", tls, login, "--user=undoer").stdout == counts(2, 0)
        assert values(cluster, ["a:1", "a:2", "b:1"], **admin) == [b"old", None, b"bad"]


def test_it_reads_of_a_base_only_what_its_keys_need_and_verifies_that() -> None:
    def bytes_read(*command: str) -> int:
        s3.file_requests.clear()
        tercet(*command, *s3.flags)
        return sum(size for _, _, size in s3.file_requests)

    small, large = os.urandom(100), os.urandom(50_000)
    with MockS3() as s3, new_cluster(shards=1, **dict(flag[2:].split("=") for flag in s3.flags)) as cluster:
        send(cluster, [("SET", f"{{m{number}}}:kwh", os.urandom(100)) for number in range(100_000)])
        send(cluster, [("SET", f"{{m{number}}}:lp", os.urandom(50_000)) for number in range(1000)])
        send(cluster, [("SET", "{m3}:fw", large), ("SET", "{m4}:fw", small)])
        settle(cluster)
        cluster.run("archive", "start", f"--to={s3.place}", *s3.flags)
        command = [*make_mistake(cluster, ["{m3}:fw", "{m4}:fw"], s3.place), "--match=*:fw", "--dir=cluster"]
        export = ["export", f"--from={s3.place}", command[2].replace("--to", "--at"), "--match=*:fw", "--out=out.jsonl"]
        assert bytes_read(*export) < 20e6
        assert sorted(read("out.jsonl")) == ["{m3}:fw", "{m4}:fw"]
        for value in (small, large):
            sound = {key: data for key, data in s3.objects.items() if "/files/" in key and value in data}
            s3.objects.update({key: data.replace(value, value[::-1]) for key, data in sound.items()})
            assert "is damaged" in refusal(*command, *s3.flags) and "is damaged" in refusal(*export, *s3.flags)
            s3.objects.update(sound)
        assert bytes_read(*command) < 1e6
        assert values(cluster, ["{m3}:fw", "{m4}:fw"]) == [large, small]


def test_export_and_delete_take_a_pattern() -> None:
    def exported(*flags: str) -> dict[str, Any]:
        return {row["key"]: row for row in map(json.loads, tercet("export", "--out=-", *flags).stdout.splitlines())}

    rows = {f"{{m{number}}}:{kind}": f"{kind} {number}" * (1 + number % 7 * 400)
            for number in range(200) for kind in ("lp:08", "lp:09", "f*w")}
    with new_cluster() as cluster:
        send(cluster, [("SET", *row) for row in list(rows.items())[:300]])
        settle(cluster)
        cluster.run("archive", "start", "--to=history")
        send(cluster, [("SET", *row) for row in list(rows.items())[300:]])
        snapshot = cluster.run("snapshot", "create", "--to=history").stdout.split()[-1]
        for flag, fits in [("--match=*}:lp:09", lambda key: key.endswith("lp:09")),
                           ("--match={m1?}:f\\*w", lambda key: len(key) == 9 and key[2] == "1" and "*" in key),
                           ("--match={m5}:lp:0[^8]", lambda key: key == "{m5}:lp:09"),
                           ("--prefix={m6}:f*", lambda key: key == "{m6}:f*w")]:
            expected = {key: {"key": key, "value": value} for key, value in rows.items() if fits(key)}
            assert exported("--dir=cluster", flag) == exported("--from=history", snapshot, flag) == expected != {}
        for command in (["export", "--out=-"], ["delete"]):
            assert "exclude each other" in refusal(*command, "--dir=cluster", "--match=*", "--prefix={")
            assert "has a [ with no ]" in refusal(*command, "--dir=cluster", "--match=*[")
            assert "no key matches" in cluster.run(*command, "--match=lp:09").stderr
        assert "--prefix or --match" in refusal("delete", "--dir=cluster")
        halves = [cluster.run("delete", "--match=*:lp:09", f"--slots=0-{last}").stdout for last in (8000, 16383)]
        deleted = [int(said.split()[-1][:-1]) for said in halves]
        assert all(deleted) and sum(deleted) == 200
        assert sorted(exported("--dir=cluster")) == sorted(key for key in rows if not key.endswith("lp:09"))
