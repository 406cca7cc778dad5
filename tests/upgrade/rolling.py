"""What the tests of rolling upgrades share."""

import signal
from pathlib import Path

from support.cluster import TERCET, tercet, wait_until
from support.needs import need

NEWEST_VERSION = 6
# The releases that upgrade with no stop, and their format versions.
VERSION_OF = {"0.5.0": 4, "0.6.0": 5}
OLDEST_RELEASE = min(VERSION_OF)


def program_of(release=OLDEST_RELEASE):
    """earlier_releases.cmake builds these."""
    program = Path(TERCET).parent / f"tests/upgrade/{release}/tercet"
    need(program.exists(), f"release {release}, which the target release_{release} builds")
    return program


def in_upgrade_order(cluster):
    return [node["name"] for role in ("control", "backup", "merge", "write") for node in cluster.nodes(role)]


def restart(cluster, name, program):
    cluster.kill(name, signal.SIGTERM)
    cluster.run("local", "start", name, program=program)
    cluster.wait_healthy()
    release, = (series.split('"')[1] for series in cluster.metrics(name) if series.startswith("tercet_build_info"))
    assert release == tercet("--version", program=program).stdout.split()[-1]


def upgrade(cluster, version):
    wait_until(lambda: "tercet upgrade" in cluster.run("status").stdout)
    assert f"version {version}" in cluster.run("upgrade").stdout
    for name in in_upgrade_order(cluster):
        wait_until(lambda: cluster.metrics(name).get("tercet_version_in_use") == version)


def assert_only_redirected(report):
    """`report` is that of `ops.watch.load`."""
    assert report["ok"], report["wrong_examples"] or report["failure"]
    errors = [second["errors"] for second in (*report["timeline"], report["tail"])]
    assert set().union(*errors) == {"MOVED"}, f"each second from {report['start_unix_ms']}: {errors}"
