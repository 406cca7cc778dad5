"""Whichever reply goes wrong, a tool is right, or fails and says what it did."""

import re
from concurrent.futures import ThreadPoolExecutor

import pytest

from ops.test_archive import read
from ops.test_rollback import LATER, counts, next_second, send, set_all, values
from support.cluster import Cluster, tercet, wait_until
from support.meddler import FAULTS, at_command, meddling, sweep


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("spoiled")
    with Cluster(folder / "cluster", shards=2, gateway=1) as started:
        started.run("archive", "start", "--to", folder / "history")
        yield started


def run(port, *words):
    done = tercet(*words, f"--connect=127.0.0.1:{port}", check=False)
    assert done.returncode in (0, 1), done.stderr
    return done


def check_report(done, changed, all_changed):
    """The count that it prints first is true, but for those that it calls doubtful."""
    def number(pattern, text):
        return sum(map(int, re.findall(pattern, text)))

    sure = number(r"^[\w ]+: (\d+)", done.stdout)
    doubtful = number(r"(\d+) (?:more keys|of the rows) (?:may or may not|were written with no guard)", done.stderr)
    assert sure <= changed <= sure + doubtful, done
    assert done.returncode != 0 or sure == all_changed, done
    return done.returncode == 0


@pytest.mark.parametrize("fault", FAULTS)
def test_export(cluster, tmp_path, fault):
    def attempt(port):
        done = run(port, "export", "--prefix=e", "--out", tmp_path / "out")
        assert (tmp_path / "out").exists() == (done.returncode == 0)
        if done.returncode == 0:
            row = {"value": "v", "version": "7", "expires_at_ms": LATER}
            assert read(tmp_path / "out") == dict.fromkeys(keys, row)
            (tmp_path / "out").unlink()
            return True

    keys = ["e{a}", "e{b}"]
    send(cluster, [("SET", key, "v", "IFNEWER", 7, "PXAT", LATER) for key in keys])
    assert sweep(cluster.port, fault, attempt) > 3


@pytest.mark.parametrize("fault", FAULTS)
def test_import(cluster, tmp_path, fault):
    def attempt(port):
        keys = [f"i{fault}{port}:{number}" for number in range(3)]
        send(cluster, [("DEL", key) for key in keys])
        file = tmp_path / f"{len(list(tmp_path.iterdir()))}.csv"
        file.write_text("key,value\n" + "".join(f"{key},v\n" for key in keys))
        done = run(port, "import", file)
        return check_report(done, values(cluster, keys).count(b"v"), len(keys))

    assert sweep(cluster.port, fault, attempt) > 3


@pytest.mark.parametrize("fault", FAULTS)
def test_delete(cluster, fault):
    def attempt(port):
        set_all(cluster, keys, "v")
        done = run(port, "delete", "--prefix={d}")
        return check_report(done, values(cluster, keys).count(None), len(keys))

    keys = ["{d}1", "{d}2", "{d}3"]
    assert sweep(cluster.port, fault, attempt) > 5


def rollback(cluster, to, until, port, prefix):
    return run(port, "rollback", f"--from={cluster.dir.parent / 'history'}", f"--to={to}", f"--until={until}",
               f"--match={prefix}*", f"--scratch={cluster.dir.parent}")


@pytest.mark.parametrize("fault", FAULTS)
def test_rollback(cluster, fault):
    """Each attempt waits for the archive, so they run side by side, with keys of their own."""
    def keys_of(number):
        return [f"r{fault}{number}:{name}" for name in ("changed", "created")]

    def attempt(number):
        met = []
        with meddling(cluster.port, at_command(number, fault, met)) as port:
            done = rollback(cluster, to, until, port, f"r{fault}{number}:")
        changed, created = values(cluster, keys_of(number))
        assert changed in (b"old", b"bad") and created in (None, b"bad")
        return check_report(done, (changed == b"old") + (created is None), 2) and not met

    numbers = range(26)
    set_all(cluster, [keys_of(number)[0] for number in numbers], "old")
    to = next_second()
    set_all(cluster, [key for number in numbers for key in keys_of(number)], "bad")
    until = next_second()
    with ThreadPoolExecutor(13) as pool:
        assert any(list(pool.map(attempt, numbers))), "the sweep did not reach the last reply"


def test_a_key_that_expires_between_a_rollbacks_reads_comes_back(cluster):
    def stall(words):
        if words[0] == b"PEXPIRETIME":
            wait_until(lambda: values(cluster, ["x"]) == [None])

    set_all(cluster, ["x"], "old")
    to = next_second()
    send(cluster, [("EXPIRE", "x", 9)])
    with meddling(cluster.port, stall) as port:
        assert rollback(cluster, to, next_second(), port, "x").stdout == counts(1, 0)
    assert values(cluster, ["x"]) == [b"old"]
