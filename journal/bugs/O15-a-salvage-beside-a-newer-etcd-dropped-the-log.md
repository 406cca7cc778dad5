# O15. Beside a newer etcd, a salvage dropped a log that three running nodes had

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** Every node was put back on a cold copy, and etcd was not. The shards were stuck, and after `--accept-loss` all 2,000 keys were nil.

**Cause.** The salvage used only records in the lineage of the latest active epoch. No node had that epoch's open record, so the lineage was that epoch alone.

**Fix.** A salvage seals every epoch that it hears of, and goes on from the latest active one of which any node has log (`Candidate::LatestWithLog`).

**Test.** `OneShard.ColdCopiesBesideANewerEtcdKeepTheirLog`.

**Cost.** A few more seals in a salvage. The earlier epoch's last records may include writes that were answered `-UNCERTAIN` and left out by its successor, and those now show.
