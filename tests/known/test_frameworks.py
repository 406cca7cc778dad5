"""Frameworks that hide a refusal from their programs. Each test first shows what the manual says does work."""

import subprocess

from clients.running import DEBIANS_PYTHON
from known.marks import known, promised
from support.cluster import Cluster
from support.needs import need

DJANGO = """
import sys
from concurrent.futures import ThreadPoolExecutor
from django.conf import settings
settings.configure(CACHES={"default": {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": sys.argv[1]}})
from django.core.cache import cache
assert cache.add("page", [1], 300) and cache.get("page") == [1] and cache.delete("page") and cache.set("hits", 0)
with ThreadPoolExecutor(int(sys.argv[2])) as pool:
    list(pool.map(cache.incr, ["hits"] * 800))
print(cache.get("hits"))
"""
KEYV = """
const [url, tag] = process.argv.slice(1);
const store = new (require('keyv').default)(new (require('@keyv/redis').default)(url));
const keys = [...Array(20).keys()].map(number => tag + number);
store.setMany(keys.map(key => ({key, value: 1}))).then(async () => {
  console.log((await Promise.all(keys.map(key => store.get(key)))).filter(Boolean).length);
  await store.disconnect();
});
"""


def number_from(*command, **options):
    return int(subprocess.check_output(command, **options))


@known("FW1", seconds=10)
def test_the_counter_of_django_redis_counts_every_call(tmp_path):
    need(subprocess.run([DEBIANS_PYTHON, "-c", "import django_redis"]).returncode == 0, "python3-django-redis")
    with Cluster(tmp_path / "cluster", gateway=1, shards=4) as cluster:
        url = f"redis://{cluster.host}:{cluster.port}/0"
        alone, together = (number_from(DEBIANS_PYTHON, "-c", DJANGO, url, threads) for threads in ("1", "8"))
    assert alone == 800
    promised(together == 800, f"eight threads counted {together} of 800")


@known("FW2", seconds=15)
def test_keyv_stores_a_batch_or_raises_an_error(tmp_path):
    subprocess.run(["npm", "install", "--silent", "--prefix", tmp_path, "keyv@5.6.0", "@keyv/redis@5.1.6"], check=True)
    with Cluster(tmp_path / "cluster", gateway=1, shards=4) as cluster:
        url = f"redis://{cluster.host}:{cluster.port}"
        tagged, plain = (number_from("node", "-e", KEYV, url, tag, cwd=tmp_path) for tag in ("{a}", "a"))
    assert tagged == 20
    promised(plain == 20, f"{plain} of 20 keys were stored")
