"""Sends the same seeded random commands to Tercet and to a real Valkey, and compares the replies byte for byte."""

import random
import socket
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path

import pytest

from clients.conftest import both_ways, from_conda_forge
from known.wire import encode
from support.cluster import wait_until

INTEGERS = ["0", "1", "-1", "2", "5", "-3", "17", "-100", "100"]
EXTREMES = [str(2**63 - 1), str(-2**63), str(2**63), str(2**63 - 2), "4294967296"]
NOT_INTEGERS = ["", "x", " 1", "1 ", "+1", "01", "-0", "1.0", "1e3", "0x10", "1\0", "١"]
FLOATS = ["0.1", "-0.1", "10.50", "3.0e3", ".5", "5.", "-0.0", "1e-18", "-1e-30", "1e300", "1e4932", "1e5000",
          "1e-5000", "inf", "-Infinity", "nan", "1,5", "1e", "0x1p-2"]
WORDS = {
    "key": ["{t}a", "{t}b", "{t}c"],
    "value": ["a", "a", "b", "", "hello world", "\0\r\n", *INTEGERS[:3], *EXTREMES[:2], "1.5", " 1", "01"],
    "integer": 4 * INTEGERS + EXTREMES + NOT_INTEGERS,
    "float": 2 * FLOATS + INTEGERS + EXTREMES + NOT_INTEGERS,
    "option": ["NX", "XX", "GET", "nx", "Get"],
    # In seconds or in milliseconds, each is long past or far ahead.
    "moment": 4 * ["7000000000", "7000000000499", "7000000000500", "1"] + ["0", "-1", "x", "1.0", *EXTREMES],
    "at": ["EXAT", "PXAT"],
    "span": 4 * ["10499", "10500", "20000"] + ["0", "-1", "x", "", *EXTREMES[:3], str((2**63 - 1) // 1000)],
    "in": ["EX", "PX"],
    "if": ["NX", "XX", "GT", "LT", "gt", "soon"],
}
# A word in lower case is drawn from WORDS.
FORMS = [
    "GET key", "GET key", "MGET key key key", "STRLEN key", "TYPE key", "EXISTS key key", "TOUCH key key",
    "GETRANGE key integer integer", "GETRANGE key integer integer", "SUBSTR key integer integer",
    "SET key value", "SET key value", "SET key value option", "SET key value option option", "SET key value IFEQ value",
    "SET key value IFEQ value option", "SET key value option IFEQ value", "SET key value IFEQ value IFEQ value",
    "MSET key value key value", "MSETNX key value key value", "SETNX key value", "GETSET key value",
    "APPEND key value", "SETRANGE key integer value", "SETRANGE key integer value",
    "DEL key key", "UNLINK key", "GETDEL key", "DELIFEQ key value",
    "INCR key", "DECR key", "INCRBY key integer", "DECRBY key integer",
    "INCRBYFLOAT key float", "INCRBYFLOAT key float",
    "MULTI", "MULTI", "EXEC", "EXEC", "EXEC", "EXEC", "EXEC", "DISCARD", "WATCH key", "WATCH key key", "UNWATCH",
    "PING", "ECHO value",
    "SET key value at moment", "SET key value option at moment", "SET key value at moment at moment",
    "SET key value KEEPTTL option", "SET key value KEEPTTL at moment", "SET key value IFEQ value at moment",
    "EXPIREAT key moment", "PEXPIREAT key moment if", "EXPIREAT key moment if if", "PERSIST key",
    "EXPIRETIME key", "PEXPIRETIME key", "PEXPIRETIME key",
    "GETEX key", "GETEX key at moment", "GETEX key PERSIST", "GETEX key PERSIST at moment",
]
# These depend on the time, which stands still only inside a transaction.
TIMED_FORMS = [
    "SET key value in span", "SET key value in span option", "SET key value in span in span", "SET key value KEEPTTL",
    "SETEX key span value", "PSETEX key span value", "GETEX key in span", "EXPIRE key span", "PEXPIRE key span if",
    "EXPIRE key span if if", "TTL key", "TTL key", "PTTL key", "PTTL key", "PERSIST key",
    "INCR key", "GETSET key value",
]


def draw(rng, forms):
    form = rng.choice(forms).split()
    # An argument of EXEC is a condition, which Valkey takes only from 9.2 on.
    if rng.random() < 0.03 and form != ["EXEC"]:
        # An unknown option of SET is left out: Tercet names it, and refuses the whole of its transaction.
        form = form[:-1] if len(form) > 1 and (form[0] == "SET" or rng.random() < 0.5) else [*form, "key"]
    return [rng.choice(WORDS.get(word, [word, word.lower()])) for word in form]


def read_reply(file):
    line = file.readline()
    assert line, "the connection was closed"
    if line[:1] in b"$=" and int(line[1:]) >= 0:
        return line + file.read(int(line[1:]) + 2)
    if line[:1] in b"*%~":
        return line + b"".join(read_reply(file) for _ in range(int(line[1:]) * (2 if line[:1] == b"%" else 1)))
    return line


def run(file, commands):
    file.write(b"".join(encode(*command) for command in commands))
    file.flush()
    return [read_reply(file) for _ in commands]


@pytest.fixture(scope="module")
def valkey():
    program = from_conda_forge("valkey-server=9.1.0", "valkey-server")
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "socket")
        with subprocess.Popen([program, "--port", "0", "--unixsocket", path, "--save", "", "--dir", folder,
                               "--proto-max-bulk-len", "16mb"], stdout=subprocess.DEVNULL) as server:
            try:
                with socket.socket(socket.AF_UNIX) as first:
                    wait_until(lambda: first.connect_ex(str(path)) == 0, what="Valkey")
                yield str(path)
            finally:
                server.terminate()


@both_ways
@pytest.mark.parametrize("protocol", [2, 3])
def test_replies_are_those_of_valkey(cluster, valkey, protocol):
    rng = random.Random(protocol)
    cluster.wait_settled()  # A move would end the watches.
    with ExitStack() as opened:
        def connect(family, address):
            link = opened.enter_context(socket.socket(family))
            link.settimeout(60)
            link.connect(address)
            file = opened.enter_context(link.makefile("rwb"))
            _, reply = run(file, [("HELLO", protocol), ("DEL", *WORDS["key"])])
            if reply.startswith(b"-MOVED"):
                host, port = reply.decode().split()[-1].split(":")
                return connect(family, (host, int(port)))
            return file

        # There are two clients, so that one changes what the other watches.
        clients = [(connect(socket.AF_INET, (cluster.host, cluster.port)), connect(socket.AF_UNIX, valkey))
                   for _ in range(2)]
        history, aborts = [], 0
        for _ in range(1500):
            client = rng.randrange(len(clients))
            commands = [draw(rng, FORMS) for _ in range(rng.randint(1, 10))]
            if rng.random() < 0.1:
                clear = ["DEL", *WORDS["key"]]
                commands += [["EXEC"], ["MULTI"], clear, *(draw(rng, TIMED_FORMS) for _ in range(15)), clear, ["EXEC"]]
            for command, ours, theirs in zip(commands, *(run(file, commands) for file in clients[client])):
                history.append((client, command, theirs[:80]))
                assert ours == theirs, "\n".join(map(str, history[-25:]))
                aborts += command[0].upper() == "EXEC" and ours in (b"*-1\r\n", b"_\r\n")
        assert aborts > 10
        for ours, _ in clients:  # A hang-up inside a transaction would fence the next test's.
            run(ours, [("RESET",)])
