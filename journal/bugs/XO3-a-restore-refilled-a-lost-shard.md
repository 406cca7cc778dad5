# XO3: A restore filled a lost shard of an open cluster with the old state

Area: archive. Kind: bug. State: fixed.

**Found by** a model that read the code, and then reproduced. **Fixed.**

**How it showed.** In the simulator, a restored cluster deleted a key, lost every copy of that shard, and was salvaged. The same `restore` then succeeded, and the key was back.

**Cause.** Only a shard's manifest says that it has been filled. A blank one beside filled ones passed for the rest of an interrupted restore.

**Two fixes that fell short.** The first let the other shards tell whether it had been open, which they can't if all are lost. The second refused a blank shard, unless the salvage had left it closed and the order was for a standby. It still filled a shard that came back with a manifest from the time of its loading, and a demoted cluster that had lost every shard passed for a standby.

**Fix.** No manifest that has been through an accepted loss counts as proof that its shard took no writes. Such a shard is filled only if some shard's manifest is a standby's and none has been opened, or with `restore --accept-loss`.

**Other ways.** To count only shards that lost nothing as witnesses would stop the follower of every standby that loses its deep files, though its logs still say what it is. The weaker rule errs only if a promoted standby loses every manifest since its promotion, and keeps an earlier one.

**Cost.** A standby that loses every manifest, and a restore that loses a shard while it loads, need the flag.

**Tests.** `SalvageThatEmptiesARestoredShard.*` and `Promotion.AStandbyThatWasPromotedAndDemoted*`. That one and `OrPutsItBack*` fail with the second fix's `CheckLost`.
