"""A program of Node.js that sends for long before it reads."""

import subprocess

from clients.conftest import node
from clients.stock import HERE, RedisCli
from support.cluster import Cluster, wait_until


def test_a_busy_ioredis_keeps_its_connections_and_its_order_after_slots_have_returned(tmp_path):
    with Cluster(tmp_path / "cluster", write=3, shards=16) as cluster:
        command = ["timeout", "150", node(), HERE / "busy_burst.js", cluster.host, str(cluster.port)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as program:
            def older_values_after(busy_milliseconds):
                print(busy_milliseconds, file=program.stdin, flush=True)
                return int(program.stdout.readline())

            def events(name):
                series = f'tercet_events_total{{event="resp.{name}"}}'
                return sum(cluster.metrics(f"write-{number}").get(series, 0) for number in (1, 2, 3))

            assert older_values_after(0) == 0
            added = cluster.add("write")
            port, cli = cluster.node(added)["port"], RedisCli(cluster)

            def slots_of_added():
                ranges = cli.call("CLUSTER", "SLOTS")
                return sum(last + 1 - first for first, last, owner, *_ in ranges if owner[1] == port)

            wait_until(lambda: slots_of_added() == 4096, what="the new node's share")
            cluster.wait_settled()
            older_values_after(0)  # Its connections are fenced for the slots that have left.
            cluster.run("remove", added)
            for seed in ("write-1", "write-2", "write-3"):
                cli.seed = seed
                wait_until(lambda: not slots_of_added(), what="every map to drop the node")
            fenced = events("write_fenced")
            older = older_values_after(2500)
            assert events("write_fenced") > fenced
            assert (older, events("closed_to_lift_fence")) == (0, 0)
