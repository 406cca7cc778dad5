"""Guards and erasures that still have a gap."""

import base64
import json
import urllib.request

from known.lab import Lab
from known.marks import known, promised


def tell_etcd(lab, verb, **fields):
    body = json.dumps({name: base64.b64encode(value).decode() for name, value in fields.items()}).encode()
    url = "http://{}:{}/v3/kv/{}".format(*lab.address("etcd-1"), verb)
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, body, 30).close()


@known("R48", seconds=25)
def test_a_writer_to_etcd_who_lacks_the_secret_cannot_stop_failovers(tmp_path):
    with Lab(tmp_path, shards=1) as lab:
        lab.write_to_every_shard()
        owner = lab.owner_of(lab.keys[0])
        tell_etcd(lab, "put", key=b"/tercet/state/cluster", value=b"\xff")
        tell_etcd(lab, "deleterange", key=b"/tercet/election/", range_end=b"/tercet/election0")
        lab.kill(owner)
        promised(not lab.refused_writes(15), "two edits in etcd left a shard with no owner")
