"""Stock clients against a cluster that uses TLS."""

import pytest

from clients.conftest import each_client_and_way
from support.cluster import Cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, request):
    with Cluster(tmp_path_factory.mktemp("tls") / "cluster", shards=16, tls=True, gateway=request.param) as started:
        yield started


@each_client_and_way
def test_writes_reads_and_scans_reach_every_node(cluster, kind, connect):
    client = connect(cluster)
    values = {f"{kind}:{number}": str(number) * 300 for number in range(16)}
    for key, value in values.items():
        assert client.call("SET", key, value) == "OK"
    assert {key: client.call("GET", key) for key in values} == values
    listed = client.scan(f"{kind}:*")
    assert sorted(listed if cluster.nodes("gateway") else {*listed}) == sorted(values)
