"""Installs the stock clients that Debian does not have."""

import fcntl
import shutil
import subprocess
from contextlib import contextmanager

from clients.stock import HERE
from support.needs import need

INSTALLS = HERE.parents[1] / "build/clients"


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


def python_with_current_redis_py():
    need(shutil.which("micromamba"), "micromamba, to install the current redis-py")
    prefix = INSTALLS / "redis-py"
    with installing():
        if not (prefix / "bin/python").exists():
            subprocess.run(["micromamba", "create", "-qy", "-p", prefix, "-c", "conda-forge", "redis-py"], check=True)
    return prefix / "bin/python"
