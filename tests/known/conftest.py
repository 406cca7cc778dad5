import ctypes
import subprocess

import pytest

from known.marks import BugShown

_CLONE_NEWNS = 0x20000


def pytest_configure(config):
    config.addinivalue_line("markers", "takes(seconds): about how long the test takes")
    config.addinivalue_line("markers", "simulated: gives the same verdict on any machine, so CI runs it")


def pytest_collection_modifyitems(items):
    items.sort(key=lambda item: -sum(mark.args[0] for mark in item.iter_markers("takes")))


def pytest_runtest_makereport(call):
    """pytest says nothing of how an expected failure came about."""
    if call.excinfo and call.excinfo.errisinstance(BugShown):
        print(f"\nThe bug showed: {call.excinfo.value}")


@pytest.fixture
def in_memory(tmp_path):
    """A folder on tmpfs, so that a busy disk can't pass for a stall. Only this process and its children see it."""
    assert ctypes.CDLL(None).unshare(_CLONE_NEWNS) == 0, "can't make a mount namespace"
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=16g", "known", tmp_path], check=True)
    yield tmp_path
    subprocess.run(["umount", "--lazy", tmp_path], check=True)
