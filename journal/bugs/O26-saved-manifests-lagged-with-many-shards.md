# O26. With many shards, a salvage dropped hand-offs that a holder had had for seconds

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** 1,024 shards handed their keys over, the cluster stopped 1.5 to 16 s later, and only the merge node's disk was left. After `--accept-loss` most or all keys were nil, and their files were set aside.

**Cause.** Each shard's manifest has a file of its own, which takes two syncs, and they were written one after another. So they lagged by many seconds, not by one, and no manifest named the files.

**Fix.** When more than 32 shards wait, all of them first go into one file, `manifests/backlog`, and then get their own files 32 at a time. A start takes the newer of the two. Release 0.2.0 ignores that file.

**Test.** `SalvageOfManyShards.ItKeepsWhatASlowDiskTookOverSecondsBefore`.

**Cost.** While a backlog lasts and manifests go on changing, it is written again up to five times a second. Not measured.

## The last second

A hand-off of the last second or so was still named only by the log. If every member's disk was lost just then, and the holder restarted, the salvage gave it up and set its files aside.

**Fix.** Each table carries a label, which is its run's entry for a manifest. A holder that a salvage asks reads the labels of the files that its manifest does not name, and carries the manifest on with each whole run that continues the log (`Recollect`).
The new owner does the same across the holders' answers. A run holds only committed records, so it does not matter whether it was ever installed.

Two things would have brought old values back. A merge may have dropped tombstones, so its output takes the place of its inputs, and does not lie on top of them. And a run of a history that an earlier salvage gave up may seem to continue the log, so runs count only within their holder's history.

| Not chosen | Why |
|---|---|
| A sync of the holder's manifest before the log is trimmed | The log that it keeps is on the disks that are lost. |
| Saving each offer's description before its install | Two more syncs for each hand-off, and a holder with a full disk could take none. |
| A new kind of block | Release 0.4.0 would take it for damage, in an archive too. It passes over a filter that nothing names. |

**Tests.** `SalvageOfFiles.AHandOffThatOnlyTheLostLogsNamedIsKept` and `Extend.*`.

**Cost.** Each table grows by its entry, from `tercet upgrade` to version 4 on. A salvage reads each table that it adopts once, for its hash. Speed was not measured.

## Restored shards

A restore copies tables as they are, with the labels of another log, as a model acting as tester pointed out. Adopting one would put old values on top. So at first a shard that was ever restored believed no label, and kept both this bug and [X42](X42-a-plain-salvage-sets-files-aside.md).

**Fix.** A label has a stamp, which is a hash of the archive and the moment that its shard was last restored from, or zero. A run counts only with its manifest's stamp. No table in a state of an archive can have been made after a restore of that very state, so a loaded one never has it.

| Not chosen as the stamp | Why |
|---|---|
| The cluster's id | `prepare-image --copy` changes it, and a copy from images is where labels matter most. |
| The index at which the load ended | It is a small number, and much the same in a cluster that is restored from a restored one. |

Writing that down showed a hole in the first rule. A holder that had the loaded tables, and no manifest of the restore yet, believed their labels, and its tree could then stand in for a lost run. `Rescue` now passes such a tree over.

A manifest that is still being filled is not extended. Its shard answers nobody, and the later files are set aside.

**Tests.** `SalvageOfARestoredShard.KeepsAHandOffThatOnlyTheLostLogsNamed`, `Extend.TakesWhatARestoredShardHasMadeSinceItsLastRestore` and `Extend.OnAHolderThatMissedTheRestoreGivesNoStandIn`.

**Cost.** About 12 bytes for each run of a restored shard, from version 4 on.
