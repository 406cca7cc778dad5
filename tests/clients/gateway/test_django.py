"""django-redis, whose counter hides the refusal of a script."""

import subprocess

import pytest
import redis

from clients.running import DEBIANS_PYTHON
from ops.gateways import by_hand
from support.cluster import Cluster, wait_until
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
# It prints what each call of the counter gives, once for each line of input.
COUNTS_ON_DEMAND = """
import sys
from django.conf import settings
settings.configure(CACHES={"default": {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": sys.argv[1]}})
from django.core.cache import cache
from redis.exceptions import ConnectionError
cache.set("visits", 0)
for line in sys.stdin:
    try:
        print(cache.incr("visits"), flush=True)
    except ConnectionError as error:
        print(error, flush=True)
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


def command_of(program, host, port):
    need(subprocess.run([DEBIANS_PYTHON, "-c", "import django_redis"]).returncode == 0, "python3-django-redis")
    return [DEBIANS_PYTHON, "-c", program, f"redis://{host}:{port}/0"]


def test_its_counter_counts_every_call(cluster):
    subprocess.run(command_of(PROGRAM, cluster.host, cluster.port), check=True)


def test_its_counter_raises_in_an_outage_and_in_a_quarantine(cluster):
    """An error that the library hides would show as a count, or as a ResponseError of its GET or SET."""
    def count():
        print(file=program.stdin, flush=True)
        return program.stdout.readline().strip()

    owners = [node["name"] for node in cluster.nodes("write")]
    with by_hand(cluster) as gateway:
        assert gateway.start("--deadline=2s")[0] == 0
        with subprocess.Popen(command_of(COUNTS_ON_DEMAND, *gateway.address), stdin=subprocess.PIPE,
                              stdout=subprocess.PIPE, text=True) as program:
            assert count() == "1"
            try:
                for name in owners:
                    cluster.pause(name)
                assert "Connection closed by server" in count()
            finally:
                for name in owners:
                    cluster.resume(name)
            assert count().startswith("UNCERTAIN")
            total = wait_until(lambda: (reply := count()).isdigit() and reply, what="the quarantine to end")
            assert total in ("2", "3")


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
