"""Stock libraries read the change feed with their own calls for streams."""

import subprocess

import redis

from clients.conftest import HERE, node, python_with_current_redis_py
from support.cluster import Cluster
from support.feed import feed


def test_each_library_gets_a_change(tmp_path):
    python = [python_with_current_redis_py(), HERE / "programs/feed_reader.py"]
    js = [node(), HERE / "programs/feed_reader.js"]
    (tmp_path / "password").write_text("secret")
    (tmp_path / "rows.csv").write_text("key,value,version\nk,v,7\n")
    with Cluster(tmp_path / "cluster", shards=4) as cluster:
        cluster.run("archive", "start", f"--to={tmp_path}/history")
        cluster.run("import", f"{tmp_path}/rows.csv")
        cluster.run("archive", "stop")
    with feed(f"--from={tmp_path}/history", f"--password-file={tmp_path}/password") as port:
        client = redis.Redis("127.0.0.1", port, password="secret", decode_responses=True)
        oldest = client.xinfo_stream("changes")["recorded-first-entry-id"]
        for reader in ([*python, "2"], [*python, "3"], [*js, "ioredis"], [*js, "node-redis"]):
            printed = subprocess.check_output([*reader, str(port), "secret", oldest], text=True, timeout=120)
            assert printed == "op set key k value v version 7\n", reader
