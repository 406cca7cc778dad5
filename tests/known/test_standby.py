"""What a standby cluster shows while it applies a second of the archive."""

import os
import subprocess
import time

from known.marks import known, promised
from known.wire import Link
from support.cluster import TERCET, Cluster


def shows_both(source, standby, mark, other_keys):
    """Within one second a lock expires, and then its slot is written. `other_keys` get 60 KB each in that second."""
    time.sleep(1.05 - time.time() % 1)
    assert source.call("SET", "{b}:lock", mark, "PX", 50) == "OK"
    while source.call("GET", "{b}:lock") is not None:
        time.sleep(0.02)
    writes = [("SET", "{b}:after", mark)] + [("SET", f"other{i}", os.urandom(60_000)) for i in range(other_keys)]
    assert set(source.pipeline(writes)) == {"OK"}
    deadline = time.monotonic() + 60
    while (shown := standby.call("MGET", "{b}:lock", "{b}:after"))[1] != mark:
        assert time.monotonic() < deadline, shown
    return shown[0] == mark


@known("SB1", seconds=20)
def test_a_standby_never_shows_an_expired_key_beside_a_later_write(tmp_path):
    history = tmp_path / "history"
    with Cluster(tmp_path / "first", shards=1, gateway=1) as first, \
            Cluster(tmp_path / "second", shards=1, gateway=1) as second:
        first.run("archive", "start", "--to", history)
        with subprocess.Popen([TERCET, "restore", "--dir", second.dir, "--from", history, "--follow"],
                              cwd=tmp_path) as follower:
            try:
                second.wait_status(lambda status: status["restore"] and status["restore"]["following"] == 1)
                with Link((first.host, first.port)) as source, Link((second.host, second.port)) as standby:
                    assert not any(shows_both(source, standby, b"small %d" % i, 0) for i in range(3))
                    promised(not any(shows_both(source, standby, b"large %d" % i, 40) for i in range(5)),
                             "the standby showed a lock together with a write that came after it had expired")
            finally:
                follower.kill()
