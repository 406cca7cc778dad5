# O26. With many shards, a salvage dropped hand-offs that a holder had had for seconds

**Found by** a model testing the operator's tools.

**How it showed.** 1,024 shards handed their keys over, the cluster stopped 1.5 to 16 s later, and only the merge node's disk was left. After `--accept-loss` most or all keys were nil, and their files were set aside.

**Cause.** Each shard's manifest has a file of its own, which takes two syncs, and they were written one after another. So they lagged by many seconds, not by one, and no manifest named the files.

**Fix.** When more than 32 shards wait, all of them first go into one file, `manifests/backlog`, and then get their own files 32 at a time. A start takes the newer of the two. Release 0.2.0 ignores that file.

**Test.** `SalvageOfManyShards.ItKeepsWhatASlowDiskTookOverSecondsBefore`.

**Cost.** While a backlog lasts and manifests go on changing, it is written again up to five times a second. Not measured.

**What is left.** A hand-off of the last second or so is still named only by the log. If every member's disk is lost just then, the salvage gives it up, as it does the writes of that second, and sets its files aside.
Closing that would take a sync on the holder between an install's commit and the trim of the log, for a case in which three disks are lost at once.
That was looked at again, and not built. The log that it would keep is on the three disks that are lost, so the same writes would go, and only be counted as debt for a second longer.
And a holder that can't save, as on a full disk, would then keep every member from freeing its log.
A salvage could instead adopt whole files that follow the saved manifest, if each offer's description were stored beside them. Storing it before each install would only move the window, since a table does not say which records it covers; putting that into the table would close it, and has not been tried. `KnownLog.EveryLogIsLostJustAfterAHandOff` is expected to fail.
