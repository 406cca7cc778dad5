"""Gateways of this release and of earlier ones take over from each other, and obey each other's fences."""

import time

import pytest

from ops.gateways import SHAPE, Client, by_hand
from ops.test_sender_fence import hang_up_on_reply
from support.cluster import TERCET, Cluster, wait_until
from upgrade.rolling import program_of


@pytest.mark.parametrize("way", ["forward", "back"])
@pytest.mark.parametrize("release", ["0.5.0", "0.6.0"])
def test_a_reload_between_the_releases_loses_no_fence(tmp_path, release, way):
    old = program_of(release)
    first, second = (old, TERCET) if way == "forward" else (TERCET, old)
    cluster = Cluster(tmp_path / "cluster", **SHAPE)
    try:
        cluster.run("local", "up", "--port", cluster.port, "--shards=4", program=old)
        with by_hand(cluster) as gateway:
            assert gateway.start(program=first)[0] == 0
            wait_until(lambda: Client(gateway.address).ask("SET ready 1") == "+OK", what="writes to be taken")
            watcher, unread = Client(gateway.address), Client(gateway.address)
            assert watcher.ask("WATCH watched") == "+OK"
            unread.send("INCR handed-over\r\n")
            hang_up_on_reply(Client(gateway.address), "INCR fenced")
            assert gateway.start(program=second)[0] == 0
            time.sleep(1)
            unread.close()
            hang_up_on_reply(watcher, "PING")
            for key in "fenced", "handed-over":
                assert Client(gateway.address).ask(f"INCR {key}").startswith("-UNCERTAIN")
            again = Client(gateway.address)
            assert [again.ask(command) for command in ("MULTI", "SET watched 1", "EXEC")][-1].startswith("-UNCERTAIN")
            assert Client(gateway.address).ask("INCR untouched") == ":1"
    finally:
        cluster.down()
