"""All tests share one pool of workers. The longest start first, so that none is left to run alone at the end."""

import pytest

LONGEST = [
    "ops/test_runbook.py",
    "ops/test_archive_s3.py",
    "ops/test_memory.py",
    "clients/gateway/test_libraries.py",
    "clients/test_changes.py",
    "upgrade/test_earlier_releases.py",
    "clients/test_advice.py",
    "ops/test_archive.py",
    "ops/test_restore.py",
    "ops/test_hosts.py",
    "upgrade/test_first_release.py",
    "upgrade/test_last_release.py",
    "faults/test_woken.py",
    "faults/test_power_cuts.py",
    "faults/test_zones.py",
    "faults/test_sick.py",
    "faults/test_salvage.py",
]


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    def rank(item):
        return next((at for at, name in enumerate(LONGEST) if item.path.match(name)), len(LONGEST))

    items.sort(key=rank)
    # A file's tests may share a cluster, so one worker runs them all. Each fault test has a cluster of its own.
    for item in items:
        if item.path.parent.name != "faults" and not item.get_closest_marker("xdist_group"):
            item.add_marker(pytest.mark.xdist_group(f"{item.path.parent.name}/{item.path.stem}"))
