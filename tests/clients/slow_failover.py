"""Pipelines of ioredis, sent while an owner is dead and the controller is held up."""

import json
import subprocess
import time

from clients.conftest import node
from clients.stock import HERE, RedisCli
from support.cluster import Cluster, wait_until


def older_writes_that_win(folder, request_timeout, held_up_seconds):
    with Cluster(folder, {"request_timeout": request_timeout}, write=3, shards=16) as cluster:
        command = ["timeout", "120", node(), HERE / "overwriters.js", cluster.host, str(cluster.port)]
        dead_port = cluster.node("write-2")["port"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as program:
            assert program.stdout.readline() == "connected\n"
            cluster.pause("control-1")
            cluster.kill("write-2")
            time.sleep(0.2)
            print(file=program.stdin, flush=True)
            time.sleep(held_up_seconds)
            cluster.resume("control-1")
            cli = RedisCli(cluster)
            wait_until(lambda: all(entry[2][1] != dead_port for entry in cli.call("CLUSTER", "SLOTS")), what="heirs")
            time.sleep(1)
            report = json.loads(program.communicate()[0])
    assert report["checked"]
    return report["old"]
