# O51. Status said "8 of 8 serve" while no owner could reach a holder

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** The write nodes were cut off from all merge nodes and backups, and all still reached the controller. Reads of deep keys got `-CLUSTERDOWN`. Status counted every shard as serving and none as stuck,
so `TercetShardsNotServing` did not fire. With only the merge nodes cut off, writes were refused at the debt limit, and the `Bottleneck` line advised raising that limit.

**Cause.** The count asked whether holders and members were up ([O4](O4-stuck-shards-counted-as-serving.md)), and not whether the owner reached them, though the leader knew of the broken links.

**Fix.** A shard does not serve if its owner reaches none of its holders, or too few members to commit. It is listed as stuck on the network, and a salvage leaves it alone. The `Bottleneck` line
names a broken link to a merge node before any other cause of debt. The same cut on real processes now gives "0 of 8 shards serve" and "8 stuck".

**Rejected.** Teaching `CanCommit` about links. Placement decides by it too, and this was to change only what is said.

**Test.** `BrokenLinks.AShardWhoseOwnerReachesNoHolderDoesNotServe`, `AShardWhoseOwnerReachesNoMemberDoesNotServe` and `DebtThatNoMergeNodeCanFetchIsBlamedOnTheNetwork`.

**Cost.** None measured. A shard counts as not serving even if the keys that clients ask for happen to be in its top.
