"""A cluster for each file, and a gateway for each test."""

import pytest

from ops.gateways import SHAPE, by_hand
from support.cluster import Cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("gateway") / "cluster", **SHAPE) as started:
        yield started


@pytest.fixture
def gateway(cluster):
    with by_hand(cluster) as made:
        assert made.start()[0] == 0
        yield made
