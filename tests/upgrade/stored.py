"""The clusters that each release left behind."""

import os
import tarfile
from pathlib import Path
from unittest import mock

import pytest

from support.cluster import Cluster, wait_until

FOLDER = Path(__file__).parent
RELEASES = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"]
# Their etcd lists the nodes' addresses, so they run where they were made, one at a time.
PORTS = "15900-15999"
AT_STORED_PORT = pytest.mark.xdist_group("stored")


def cluster_at_stored_port(folder, settings=None, **shape):
    def claim():
        try:
            return Cluster(folder, settings, **shape)
        except RuntimeError:
            return None

    with mock.patch.dict(os.environ, TERCET_TEST_PORTS=PORTS):
        return wait_until(claim, 600, f"the ports {PORTS}")


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def unpack(release, name, into):
    """Returns the stored cluster, not yet started."""
    with tarfile.open(FOLDER / release / f"{name}.tar.xz") as archive:
        archive.extractall(into)
    return cluster_at_stored_port(into / name)
