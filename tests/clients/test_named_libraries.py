"""A stock library that dials a node is sent to the gateway, and has nothing applied."""

from contextlib import closing

from clients.gateway.drivers import Driver, drivers
from known.wire import ask
from support.cluster import Cluster


def test_a_node_serves_no_library_that_names_itself(tmp_path):
    commands = {name: command for name, command in drivers().items()
                if not name.startswith(("redis-py-debian", "go-redis", "hiredis"))}
    with Cluster(tmp_path / "cluster", {"direct_clients": "true"}, gateway=1, write=1, shards=4) as cluster:
        cluster.wait_settled()
        node, gateway = ((cluster.node(name)["host"], cluster.node(name)["port"]) for name in ("write-1", "gateway-1"))
        for name, command in commands.items():
            with closing(Driver(command, node)) as direct, closing(Driver(command, gateway)) as through:
                for mode, line in (("each", f"INCR {name}"), ("pipeline", f"INCR {name}"), ("each", f"GET {name}")):
                    assert "only through gateways" in direct.ask(mode, [line])[0], (name, mode)
                assert direct.ask("multi", [f"INCR {name}"])[0].startswith("-"), name
                assert through.ask("each", [f"INCR {name}"]) == ["1"], name
            assert ask(node, "GET", name) == b"1"
