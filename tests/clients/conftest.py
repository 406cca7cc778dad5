from contextlib import ExitStack
from pathlib import Path

import pytest

from clients.installs import node, python_with_current_redis_py
from clients.stock import HERE, Library, RedisCli
from support.cluster import Cluster

DRIVERS = {
    "redis-py-debian": lambda: [Path("/usr/bin/python3"), HERE / "driver.py", "2"],
    "redis-py-resp2": lambda: [python_with_current_redis_py(), HERE / "driver.py", "2"],
    "redis-py-resp3": lambda: [python_with_current_redis_py(), HERE / "driver.py", "3"],
    "ioredis": lambda: [node(), HERE / "driver.js", "ioredis"],
    "node-redis": lambda: [node(), HERE / "driver.js", "node-redis"],
}


@pytest.fixture(params=["redis-cli", *DRIVERS])
def kind(request):
    return request.param


@pytest.fixture
def connect(kind):
    """Connects the client under test: connect(cluster, password=None, backups=False)."""
    with ExitStack() as clients:
        def opened(cluster, **options):
            if kind == "redis-cli":
                return RedisCli(cluster, **options)
            return clients.enter_context(Library(DRIVERS[kind](), cluster, **options))

        yield opened


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("clients") / "cluster", shards=16) as started:
        yield started
