"""All tests share one pool of workers. The longest start first, so that none is left to run alone at the end."""

import pytest

LONGEST = [
    "upgrade/test_first_release.py",
    "ops/test_runbook.py",
    "ops/test_rollback.py",
    "ops/test_archive_s3.py",
    "clients/gateway/test_libraries.py",
    "ops/test_memory.py",
    "ops/test_restore.py",
    "upgrade/test_mixed_releases.py",
    "ops/gateway/test_stops.py",
    "ops/gateway/test_reloads.py",
    "ops/test_archive.py",
    "ops/test_ready.py",
    "ops/test_hosts.py",
    "ops/gateway/test_containers.py",
    "clients/test_changes.py",
    "clients/test_advice.py",
    "ops/gateway/test_service.py",
    "upgrade/test_earlier_releases.py",
    "faults/test_woken.py",
    "faults/test_power_cuts.py",
    "faults/test_zones.py",
    "faults/test_sick.py",
    "faults/test_salvage.py",
]


def stands_alone(item):
    """A file's tests may share a cluster, so one worker runs them all. Each fault test has a cluster of its own."""
    return item.path.parent.name == "faults"


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    # A whole file takes longer than most single tests, so those come last, and fill the gaps.
    def rank(item):
        return next((at for at, name in enumerate(LONGEST) if item.path.match(name)), len(LONGEST)), stands_alone(item)

    items.sort(key=rank)
    for item in items:
        if not stands_alone(item) and not item.get_closest_marker("xdist_group"):
            item.add_marker(pytest.mark.xdist_group(f"{item.path.parent.name}/{item.path.stem}"))
