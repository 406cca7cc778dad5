"""The bench against a store that lies, and against one whose faults are within the promises."""

import json
import threading
import time

import pytest

from bench.toy_store import OK, ToyStore, encode
from support.cluster import reserve_ports, tercet

OPS = "--ops=set=6,del=2,ifnewer=4,incr,get=6,get-absent,mget,scan"


@pytest.fixture
def port():
    first, claim = reserve_ports()
    with claim:
        yield first


def bench(port, *flags):
    done = tercet("bench", f"--connect=127.0.0.1:{port}", "--meters=8", "--keys-per-meter=10", "--duration=1s",
                  "--threads=1", "--connections=2", "--depth=4", "--json", *flags, check=False)
    result = json.loads(done.stdout)
    assert done.returncode == (0 if result["ok"] else 1)
    return result


def applied_then(reply, command="SET"):
    return lambda store, words: store.obey(command, words) and reply


def forgetting(command):
    return lambda store, words: [store.versions.pop(words[0], None)] and store.obey(command, words)


LIES = {
    "applies an old message": {"SET": forgetting("SET")},
    "forgets a deleted key's version": {"DEL": forgetting("DEL")},
    "ignores a new message": {"SET": lambda store, words: encode(None) if words[2:] else store.obey("SET", words)},
    "reorders an MGET": {"MGET": lambda store, words: store.obey("MGET", words[::-1])},
    "drops a write": {"SET": lambda store, words: OK},
    "applies a refused write": {"SET": applied_then(b"-OVERLOADED\r\n")},
    "damages a value": {"SET": lambda store, words: store.obey("SET", [words[0], words[1][:-1] + b"!"])},
    "keeps a deleted key": {"DEL": lambda store, words: encode(int(words[0] in store.data))},
    "miscounts a delete": {"DEL": lambda store, words: encode(int(store.data.pop(words[0], None) is None))},
    "counts twice": {"INCR": lambda store, words: store.obey("INCR", words) and store.obey("INCR", words)},
    "misses a key": {"GET": lambda store, words: encode(None)},
    "shows another key's value": {"GET": lambda store, words: encode(store.pairs(b"{")[-1])},
    "cuts a scan short": {"PREFIX": lambda store, words: encode(store.pairs(words[0])[:-2])},
    "repeats a key in a scan": {"PREFIX": lambda store, words: encode(store.pairs(words[0]) * 2)},
}

FAIR_FAULTS = {
    "OVERLOADED": {"SET": lambda store, words: b"-OVERLOADED too much debt\r\n"},
    "CLUSTERDOWN": {"SET": lambda store, words: b"-CLUSTERDOWN no owner\r\n"},
    "MOVED": {"SET": lambda store, words: b"-MOVED 1 127.0.0.1:%d\r\n" % store.port},
    "UNCERTAIN": {"SET": applied_then(b"-UNCERTAIN\r\n"), "INCR": applied_then(b"-UNCERTAIN\r\n", "INCR"),
                  "DEL": lambda store, words: b"-UNCERTAIN\r\n"},
    "LOST": {"SET": applied_then(None), "GET": lambda store, words: None},
}


@pytest.mark.parametrize("lie", LIES)
def test_a_lie_is_caught(port, lie):
    with ToyStore(port, LIES[lie], every=5):
        result = bench(port, OPS, "--late-share=0.5")
    assert result["wrong"] > 0 and result["wrong_examples"] and not result["ok"]


@pytest.mark.parametrize("code", FAIR_FAULTS)
def test_a_fair_fault_is_counted_and_not_blamed(port, code):
    with ToyStore(port, FAIR_FAULTS[code]):
        result = bench(port, OPS)
    assert result["ok"] and result["total"]["errors"][code] > 0
    assert result["read_back"]["scan"]["keys"] == 80
    refused = code in ("OVERLOADED", "CLUSTERDOWN")
    assert (result["total"]["write"]["p99_ms"] is None) == refused


def test_late_and_repeated_messages_are_ignored_and_counted(port):
    with ToyStore(port):
        result = bench(port, "--ops=ifnewer=10,del,get", "--late-share=0.2", "--repeat-share=0.2")
    assert result["ok"] and 0 < result["total"]["outdated"] < result["total"]["write"]["done"]


def test_a_stall_delays_every_request_that_was_due_in_it(port):
    def stall_once(store, words):
        store.faults = {}
        time.sleep(1)
        return store.obey("SET", words)

    with ToyStore(port, {"SET": stall_once}):
        total = bench(port, "--ops=set", "--rate=500", "--meters=400", "--depth=1")["total"]
    assert total["write"]["p50_ms"] > 300
    assert total["longest_pause_ms"] >= 1000


def test_a_large_slot_map_is_asked_for_sparingly_in_trouble(port):
    large_map = encode([[first, first + 3, [b"127.0.0.1", port]] for first in range(0, 16384, 4)])
    faults = {"CLUSTER": lambda store, words: large_map,
              "GET": lambda store, words: b"-MOVED 1 127.0.0.1:%d\r\n" % port}
    with ToyStore(port, faults, every=1) as store:
        began = time.monotonic()
        assert bench(port, "--ops=set,get", "--rate=100", "--timeout=1s", "--no-read-back")["total"]["errors"]["MOVED"]
        assert store.calls["CLUSTER"] <= 2 + 5 * (time.monotonic() - began)


def test_a_slow_gateway_is_not_asked_for_its_slot_map_again_and_again(port):
    def slowly(store, words):
        time.sleep(0.2)
        return store.obey("SET", words)

    with ToyStore(port, {"SET": slowly}, every=1) as store:
        began = time.monotonic()
        bench(port, "--through=gateway", "--ops=set", "--duration=3s", "--connections=1", "--depth=1", "--no-preload",
              "--no-read-back")
        assert store.calls["CLUSTER"] <= 4 + (time.monotonic() - began) / 2


@pytest.mark.parametrize("flags, shared", [
    ((), {"DEL"}), (("--sets-apart",), set()), (("--reads-among-writes",), {"DEL", "GET"})])
def test_which_commands_share_the_connections_of_sets(port, flags, shared):
    sessions = {"SET": set(), "DEL": set(), "GET": set()}

    def noting(command):
        return lambda store, words: sessions[command].add(threading.current_thread()) or store.obey(command, words)

    with ToyStore(port, {command: noting(command) for command in sessions}, every=1):
        assert bench(port, "--ops=set,del,get", *flags)["ok"]
    assert all(sessions.values())
    assert {command for command in ("DEL", "GET") if sessions["SET"] & sessions[command]} == shared


def test_a_write_counts_only_once_its_barrier_passes(port):
    with ToyStore(port, {"WAIT": lambda store, words: encode(0)}, every=5) as store:
        result = bench(port, OPS, "--peer=kvrocks")
    assert result["ok"] and result["total"]["errors"]["BARRIER"] > 0
    assert "PREFIX" not in store.calls


def test_a_saved_state_finds_a_later_loss(port, tmp_path):
    state = f"--state={tmp_path / 'state'}"
    with ToyStore(port) as store:
        assert bench(port, "--ops=set", state)["ok"]
        assert bench(port, "--ops=set,get", state)["preload"]["write"]["done"] == 0
        assert bench(port, state, "--verify-only")["ok"]
        without_backups = bench(port, state, "--verify-only", "--expect-backups=1", "--timeout=500ms")
        assert "too few backups" in without_backups["failure"]
        del store.data[b"{m00000003}:reg:04"]
        assert bench(port, state, "--verify-only")["wrong_examples"][0].startswith("{m00000003}:reg:04")


@pytest.mark.parametrize("flags", [(), ("--no-preload",)])
@pytest.mark.parametrize("meters", [range(500, 1000), [997]], ids=["half", "one"])
@pytest.mark.parametrize("value", [b"230.4 V at 1799156765", b"230.4 230.4 ", b"0" * 64], ids=["any", "twice", "zeros"])
def test_real_data_is_left_alone(port, flags, meters, value):
    readings = {b"{m%08d}:reg:07" % meter: value for meter in meters}
    with ToyStore(port) as store:
        store.data.update(readings)
        done = tercet("bench", f"--connect=127.0.0.1:{port}", "--meters=1000", "--duration=1s", *flags, check=False)
    assert done.returncode == 1 and ":reg:07 holds data that no bench wrote" in done.stderr
    assert store.data == readings


def test_a_real_counter_is_left_alone(port):
    with ToyStore(port) as store:
        store.data[b"count:{m00000007}"] = b"4711"
        assert bench(port, "--meters=20", "--ops=set,incr")["ok"]
    assert store.data[b"count:{m00000007}"] == b"4711" and int(store.data[b"bench-count:{m00000007}"]) > 0


def test_the_data_of_any_other_run_is_overwritten(port):
    with ToyStore(port):
        for seed, mix in enumerate(["state", "history", "large", "state"]):
            assert bench(port, OPS, f"--seed={seed}", f"--mix={mix}")["ok"]


def test_a_missing_command_ends_the_run_with_its_cause(port):
    with ToyStore(port):
        assert "unknown command 'RANGE'" in bench(port, "--ops=range")["failure"]


def test_no_server_is_an_error_that_names_the_address(port):
    done = tercet("bench", f"--connect=127.0.0.1:{port}", "--timeout=200ms", check=False)
    assert done.returncode == 1 and f"127.0.0.1:{port}" in done.stderr


def test_a_sample_reads_back_some_meters_and_finds_a_wide_loss(port, tmp_path):
    flags = [f"--state={tmp_path / 'state'}", "--sample-share=0.2"]
    with ToyStore(port) as store:
        result = bench(port, "--ops=set", "--meters=1000", *flags)
        assert result["ok"] and result["preload"]["write"]["done"] == 1000
        assert 100 < result["read_back"]["scan"]["done"] < 300
        for meter in range(500, 1000):
            del store.data[b"{m%08d}:reg:04" % meter]
        assert bench(port, *flags, "--verify-only")["wrong"] > 0


def test_a_missed_start_keeps_the_saved_state(port, tmp_path):
    state = f"--state={tmp_path / 'state'}"
    with ToyStore(port):
        for _ in range(2):
            assert "--start-at has passed" in bench(port, "--ops=set", state, "--start-at=1")["failure"]
            assert bench(port, state, "--verify-only")["ok"]
