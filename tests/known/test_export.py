"""What an export can't learn from a gateway."""

from pathlib import Path

from known.marks import known, promised
from ops.test_archive import folder, small_cluster  # noqa: F401
from ops.test_restore import leave_behind
from support.cluster import Cluster, tercet


@known("EY1", seconds=10)
def test_an_export_through_a_gateway_says_that_a_standby_lags():
    with small_cluster() as cluster, Cluster(Path("standby").absolute(), shards=4, gateway=1) as standby:
        leave_behind(cluster, standby)
        done = tercet("export", "--connect", f"{standby.host}:{standby.port}", "--out=out.jsonl")
        promised("standby" in done.stderr, "it exported old keys, and did not say so")
