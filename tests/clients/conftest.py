import fcntl
import shutil
import subprocess
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest

from clients.stock import HERE, Library, RedisCli
from support.cluster import Cluster
from support.needs import need

INSTALLS = HERE.parents[1] / "build/clients"
both_ways = pytest.mark.parametrize("cluster", [0, 1], ids=["direct", "gateway"], indirect=True)


@contextmanager
def installing():
    """Test processes that run side by side share one installation."""
    INSTALLS.mkdir(parents=True, exist_ok=True)
    with open(INSTALLS / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


def node():
    with installing():
        if subprocess.run(["npm", "ls"], cwd=HERE, capture_output=True).returncode != 0:
            subprocess.run(["npm", "ci", "--ignore-scripts", "--no-audit"], cwd=HERE, check=True)
    return "node"


def from_conda_forge(package, program):
    need(shutil.which("micromamba"), f"micromamba, to install {package}")
    prefix = INSTALLS / package.replace("=", "-")
    with installing():
        if not (prefix / "bin" / program).exists():
            subprocess.run(["micromamba", "create", "-qy", "-p", prefix, "--override-channels", "-c", "conda-forge",
                            package], check=True)
    return prefix / "bin" / program


def python_with_current_redis_py():
    return from_conda_forge("redis-py", "python")


DRIVERS = {
    "redis-py-debian": lambda: [Path("/usr/bin/python3"), HERE / "driver.py", "2"],
    "redis-py-resp2": lambda: [python_with_current_redis_py(), HERE / "driver.py", "2"],
    "redis-py-resp3": lambda: [python_with_current_redis_py(), HERE / "driver.py", "3"],
    "ioredis": lambda: [node(), HERE / "driver.js", "ioredis"],
    "node-redis": lambda: [node(), HERE / "driver.js", "node-redis"],
}
NAMELESS = ["redis-cli", "redis-py-debian"]  # Nodes serve no others.
_WAYS = [(0, kind) for kind in NAMELESS] + [(1, kind) for kind in ("redis-cli", *DRIVERS)]
each_client_and_way = pytest.mark.parametrize(
    "cluster, kind", _WAYS, ids=[f"{'gateway' if way else 'direct'}-{kind}" for way, kind in _WAYS], indirect=True)


@pytest.fixture(scope="module", params=NAMELESS)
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
def cluster(tmp_path_factory, request):
    gateways = getattr(request, "param", 0)
    with Cluster(tmp_path_factory.mktemp("clients") / "cluster", shards=16, gateway=gateways) as started:
        yield started
