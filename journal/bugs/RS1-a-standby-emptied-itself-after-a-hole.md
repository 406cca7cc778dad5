# RS1. A standby emptied itself after a hole in the archive

Area: archive. Kind: bug. State: fixed.

**Found by** the model that built the standby, before its release, and shown in the simulator by another.

After a hole, the follower emptied the affected shards and loaded them again. If the place was lost meanwhile, the standby had destroyed the last copy of the data, and `promote --now` was refused. A site in trouble is just what makes holes.

| Option | Verdict |
|---|---|
| Fetch a shard into the scratch folder before emptying it | The data would then depend on one process and one disk. |
| Send the difference through the log | The follower would have to read the whole standby to find deletions, and a shard that was cut short would hold no state that ever existed. |
| A second list of runs in the manifest | All that copies, scrubs, salvages or deletes files would have to learn of it. |
| **Leave the old runs in the manifest, beneath the new** | Chosen. One log position tells them apart, and only the merger needs to know, so that it leaves them alone. |

The owner first hands its top over, so that the old runs are complete. One install then ends the load. It drops the old runs and the shard follows again, or for a promotion it drops the new ones.
A new base often has the very files that the standby still holds, and a manifest can't list a table twice. So such a load always writes its rows anew, which is slower than a copy.

`RestoreSeeds` had no holes. With them, one seed showed a follower giving up because another had loaded its shard again. A command now asks the shards anew whenever one has changed under it.
Another showed a follower that hung. It had missed the answer to an install, a second follower's run had come since, and it offered its own again for ever. The owner now says that it has that run.

**Tests.** `RestoreInto.AStandbyThatLosesThePlace*`, `Restore.AFollowerGoesOnThough*` and `Holes/RestoreSeeds.*`.
