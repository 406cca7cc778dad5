"""What a gateway can't hide of a fault of go-redis 5."""

from contextlib import closing

from clients.gateway.drivers import Driver, drivers
from known.marks import known, promised
from known.wire import ask
from support.cluster import Cluster


@known("GC3", seconds=20)
def test_a_pipeline_that_timed_out_while_replies_flowed_leaves_none_to_a_later_command(tmp_path):
    """Its replies are too many to be kept back, and take the library over 3 s to read."""
    with Cluster(tmp_path / "cluster", gateway=1, shards=1) as cluster:
        address = cluster.host, cluster.port
        assert ask(address, "SET", "large", "v" * 10_000_000, timeout=60) == "OK"
        with closing(Driver(drivers()["go-redis:plain"], address)) as driver:
            replies = driver.ask("pipeline", ["GET absent", *["GET large"] * 4, *["INCR n", "GET n"] * 50_000])
            assert "timeout" in replies[-1]
            reply = driver.ask("each", ["GET absent"])[0]
            promised(reply == "nil" or reply.startswith("-"), "a read got another command's reply")
