"""django-redis, whose counter hides the refusal of a script."""

import subprocess

import pytest
import redis

from clients.running import DEBIANS_PYTHON
from support.cluster import Cluster
from support.needs import need

PROGRAM = """
import sys
from concurrent.futures import ThreadPoolExecutor
from django.conf import settings
settings.configure(CACHES={"default": {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": sys.argv[1]}})
from django.core.cache import cache
assert cache.add("page", [1], 300) and cache.get("page") == [1] and cache.delete("page") and cache.set("hits", 0, 300)
with ThreadPoolExecutor(8) as pool:
    assert sorted(pool.map(cache.incr, ["hits"] * 800)) == list(range(1, 801))
    assert sorted(pool.map(lambda key: cache.incr(key, ignore_key_check=True), ["new"] * 800)) == list(range(1, 801))
assert cache.decr("hits", 5) == cache.get("hits") == 795 and 0 < cache.ttl("hits") <= 302
assert cache.set("huge", 2**63 - 1) and cache.incr("huge") == 2**63
try:
    sys.exit(f"an absent key was counted to {cache.incr('page')}")
except ValueError:
    assert not cache.has_key("page")
"""
ADDS = "return redis.call('INCRBY', KEYS[1], ARGV[1])"
ADDS_IF_LIVE = f"local exists = redis.call('EXISTS', KEYS[1])\nif (exists == 1) then {ADDS} else return false end"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    folder = tmp_path_factory.mktemp("django")
    (folder / "users").write_text("user default on nopass ~* +@all\nuser counter on >made-up-password ~own* +incrby\n"
                                  "user reader on >made-up-password ~* +@all -incrby\n")
    with Cluster(folder / "cluster", gateway=1, shards=4, **{"users-file": folder / "users"}) as started:
        yield started


def test_its_counter_counts_every_call(cluster):
    need(subprocess.run([DEBIANS_PYTHON, "-c", "import django_redis"]).returncode == 0, "python3-django-redis")
    subprocess.run([DEBIANS_PYTHON, "-c", PROGRAM, f"redis://{cluster.host}:{cluster.port}/0"], check=True)


@pytest.mark.parametrize("script", [ADDS, ADDS_IF_LIVE])
def test_its_scripts_take_the_rights_of_incrby_and_no_other_script_runs(cluster, script):
    anyone = redis.Redis(cluster.host, cluster.port)
    counter, reader = (redis.Redis(cluster.host, cluster.port, username=name, password="made-up-password")
                       for name in ("counter", "reader"))
    assert anyone.set("own", 1) and counter.eval(script, 1, "own", 2) == 3
    assert anyone.pipeline().eval(script, 1, "own", 2).get("own").execute() == [5, b"5"]
    for client, key in ((counter, "other"), (reader, "own")):
        with pytest.raises(redis.exceptions.NoPermissionError):
            client.eval(script, 1, key, 1)
    for words in ((script.replace("INCRBY", "DECRBY"), 1, "own", 1), (script, 2, "own", "own")):
        with pytest.raises(redis.ResponseError, match="leaves out scripts"):
            anyone.eval(*words)
    assert anyone.get("own") == b"5"
