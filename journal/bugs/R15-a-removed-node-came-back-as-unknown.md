# R15. A removed node came back as `unknown-ID`

Area: control. Kind: bug. State: fixed.

Found by a model reading the project's records.

**How it showed.** A write node was removed while a backup was down. etcd was emptied, and that backup reported first. Status listed `unknown-…` as down for ever.

**Cause.** The leader lists every node of an epoch that it adopts, rightly, since that node may have the only copy. Nothing delisted it when a later epoch arrived.

**Fix.** Once a second the desk forgets such a placeholder if `remove` would: no placement names it, every shard is settled and on two other machines, and `CheckRemoval` passes.
"No placement names it" alone would not do, since a former holder can be the only source of files. No removal is recorded, so a node that was only late joins as usual.

**Test.** `Removal.ANodeThatOnlyAnOldEpochNamesIsForgotten`.

**Cost.** A node that is down, and that no running node's map names, drops out of status once its copies are made good. A removed node can still be listed by name from the
old map of a node that was paused throughout; `tercet remove` forgets it.
