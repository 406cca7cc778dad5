"""What a standby cluster shows while it applies a second of the archive, and what a copy keeps of a lease."""

import os
import shutil
import subprocess
import time
from contextlib import contextmanager

from known.wire import MIB, Link
from support.cluster import TERCET, Cluster, tercet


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


@contextmanager
def two_sites(folder):
    """Links to a source and to its standby, each of one shard."""
    with Cluster(folder / "first", shards=1, gateway=1) as first, \
            Cluster(folder / "second", shards=1, gateway=1) as second:
        first.run("archive", "start", "--to", folder / "history")
        with subprocess.Popen([TERCET, "restore", "--dir", second.dir, "--from", folder / "history", "--follow"],
                              cwd=folder) as follower:
            try:
                second.wait_status(lambda status: status["restore"] and status["restore"]["following"] == 1)
                with Link((first.host, first.port)) as source, Link((second.host, second.port)) as standby:
                    yield source, standby
            finally:
                follower.kill()


def test_a_standby_never_shows_an_expired_key_beside_a_later_write(tmp_path):
    with two_sites(tmp_path) as (source, standby):
        assert not any(shows_both(source, standby, b"small %d" % i, 0) for i in range(3))
        assert not any(shows_both(source, standby, b"large %d" % i, 40) for i in range(5))


def test_a_standby_shows_a_transaction_whole_though_no_request_of_its_follower_can_hold_it(tmp_path):
    keys = [f"{{b}}:{i}" for i in range(60)]
    with two_sites(tmp_path) as (source, standby):
        reply = source.call("MSET", *(word for key in keys for word in (key, os.urandom(MIB))))
        assert reply == "OK" or reply.startswith("UNCERTAIN"), reply
        deadline = time.monotonic() + 120
        # A read may be refused while the standby has only part of the second.
        while (shown := standby.call("EXISTS", *keys)) != len(keys):
            assert shown == 0 or not isinstance(shown, int), shown
            assert time.monotonic() < deadline, shown


def test_a_copy_does_not_keep_the_originals_lease(tmp_path):
    with Cluster(tmp_path / "cluster", shards=4) as cluster:
        cluster.run("archive", "start", "--to", tmp_path / "history", "--lease=10s")
        cluster.stop()
        shutil.rmtree(cluster.node("etcd-1")["data_dir"])
        for node in cluster.nodes():
            if node["role"] != "etcd":
                tercet("prepare-image", "--data", node["data_dir"], "--copy", "trial")
        cluster.up().wait_healthy()
        cluster.run("import", "-", input="key,value\n" + "".join(f"key{n},new\n" for n in range(100)))
        assert cluster.status()["archive"] is None
