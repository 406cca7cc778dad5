"""An archive whose repository is slow, or limits the rate of requests."""

import json
import os
import subprocess
import threading
import time

import pytest

from known.marks import known, promised
from known.sites import connect, meters, must, sending
from support.cluster import Cluster
from support.mock_s3 import Handler, MockS3, error


class Pacer:
    """Hands out a rate, in the order of asking."""

    def __init__(self, rate=float("inf")):
        self.rate, self._free_at, self._lock = rate, 0, threading.Lock()

    def wait_for(self, amount):
        with self._lock:
            self._free_at = done_at = max(self._free_at, time.monotonic() - 0.005) + amount / self.rate
        time.sleep(max(0, done_at - time.monotonic()))

    def admits_one(self):
        """It allows a burst of one second's."""
        with self._lock:
            now = time.monotonic()
            fits = self._free_at + 1 / self.rate <= now + 1
            self._free_at = max(self._free_at, now) + fits / self.rate
        return fits


class PacedInput:
    def __init__(self, file, link):
        self._file, self._link, self.readline, self.close = file, link, file.readline, file.close

    def read(self, size):
        pieces = []
        while size and (piece := self._file.read(min(size, 65536))):
            self._link.wait_for(len(piece))
            pieces.append(piece)
            size -= len(piece)
        return b"".join(pieces)


class BehindOneLink(Handler):
    def setup(self):
        super().setup()
        self.rfile = PacedInput(self.rfile, self.server.link)


@pytest.fixture
def s3(in_memory, monkeypatch):
    monkeypatch.chdir(in_memory)
    with MockS3() as server:
        server.link, server.RequestHandlerClass = Pacer(), BehindOneLink
        yield server


def archiving(folder, s3, settings=None, **shape):
    flags = dict(flag.removeprefix("--").split("=") for flag in s3.flags)
    return Cluster(folder / "source", settings, gateway=1, **flags, **shape)


def await_lag_below(cluster, ms):
    cluster.wait_status(lambda status: status["archive"]["lag_ms"] < ms, 15, "the archive")


@known("ARC4", seconds=130)
def test_a_restore_ends_while_the_store_limits_requests(in_memory, s3):
    keys, limit = meters(2000), Pacer(300)  # The running archive needs 8 requests a second.
    with archiving(in_memory, s3, shards=256) as source, connect(source) as link, \
            Cluster(in_memory / "target", shards=256, backup=1, gateway=1) as target:
        source.run("archive", "start", "--to", s3.place, *s3.flags)
        must(link, (("SET", key, "value") for key in keys))
        time.sleep(6)
        await_lag_below(source, 3000)
        s3.delay, s3.fault = 0.02, lambda _: None if limit.admits_one() else error(503, "SlowDown")
        try:
            done = target.run("restore", "--from", s3.place, "--at", "latest", *s3.flags, timeout=100, check=False)
        except subprocess.TimeoutExpired:
            done = None
        promised(done and "SlowDown" not in done.stderr * bool(done.returncode),
                 "a restore of 256 nearly empty shards gave up, or had not ended after 100 s")
        assert done.returncode == 0, done.stderr
        with connect(target) as restored:
            assert set(must(restored, (("GET", key) for key in keys))) == {b"value"}


@known("ARC8", seconds=80)
def test_bases_leave_room_on_the_link_for_the_log(in_memory, s3):
    settings = {"hand_off_after": "3s", "debt_limit_bytes": "128MiB", "log_segment_bytes": "4MiB"}
    keys = meters(200, "block")

    def two_megabytes_a_second():
        keys[:] = keys[20:] + keys[:20]
        return [("SET", key, os.urandom(10_000)) for key in keys[:20]]

    # With one backup, nobody stands in for it.
    with archiving(in_memory, s3, settings, shards=32, backup=1) as source, connect(source) as link:
        source.run("archive", "start", "--to", s3.place, *s3.flags, "--base-every=25s")
        began = time.monotonic()
        must(link, (("SET", f"{{d{number}}}:block", os.urandom(10_000)) for number in range(24_000)))
        await_lag_below(source, 3000)
        time.sleep(3)
        assert time.monotonic() - began < 23, "the load took too long"
        s3.delay, s3.link.rate = 0.02, 6e6
        with sending(source, two_megabytes_a_second, 0.1):
            while time.monotonic() - began < 140:
                archive = source.status()["archive"]
                promised(archive["lag_ms"] <= 20_000 and not archive["holes"], f"with no fault: {json.dumps(archive)}")
                time.sleep(1)
        assert sum(size for _, _, size in s3.file_requests) > 50e6, "no bases fell due"
