# PU1. A purge of a standby never ended

Area: security. Kind: bug. State: fixed.

**Found by** looking for changes to a manifest's runs that are not installs of an edit, and then in the simulator.

**How it showed.** A standby's follower met a hole in the archive and loaded its shards again, while a purge waited for
their merges. Ten minutes later the command still printed "0 of 4 shards are merged."

**Cause.** Only an installed edit advances a manifest's `Erasure`. The follower's load drops the old runs with no edit. So the
manifest went on asking for a merge of runs that had gone, and an idle shard had no later edit to notice that.

**Fix.** A shard that begins to load forgets its `Erasure` and its cut, as a salvaged one does. The purge cuts it again once it
is filled, and so covers the loaded runs too. Marking it done would have been cheaper, but a first restore copies the
archive's files as they are, dead values included.

**Test.** `PurgeOfAStandby.EndsThoughItsFollowerReplacesTheRunsThatAwaitTheirMerge`.

**Cost.** One more merge of a shard that is loaded during a purge.
