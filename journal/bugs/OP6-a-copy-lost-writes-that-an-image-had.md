# OP6. A copy from disk images lost writes that a backup's image had

Area: log. Kind: bug. State: fixed in part.

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A running cluster was imaged by the runbook, the write nodes one hand-off later than the holders. After the salvage, the copy lacked all 900 writes that had been acknowledged 5 s before the first image. Nothing was set aside.

**Cause.** A committed checkpoint was taken as proof that its files exist. The backup trimmed its log as soon as it heard of that checkpoint, though no holder had the files. And the salvage dropped their run without asking any log.

**Fix.** Two rules.

- In each epoch, no member trims, and no former member is released, until the owner has seen one holder with all the files. The withheld records are nobody's debt.
- A salvage takes the manifest back to before a lost run if any log has records of it, and replays from there (`Uncover` in `deep/common/rescue.cc`). It waits for every node with a log that is up, and not only for the parties.

The first design held records only on the member that had the old ones. But a shard with missing files goes on handing writes over, and a replayed record would then hide the newer value in a later run.
So the later runs are replayed too, every member withholds, and a run is dropped only if the logs have all of it. If a log runs short of room first, the shard [refuses writes](FK4-withheld-log-was-set-aside-needlessly.md).

Two older habits would each have undone the fix. A salvage skipped all that any node had trimmed, since that node could not store it again; it can, once the salvage has committed, so it now calls its log incomplete until it has.
And a new epoch dropped the records of every epoch that its lineage no longer named, though the lineage says nothing of covered ones.

That passed the tester's case. Images at random moments then still lost a write in 3 of 216 runs. The backup had trimmed its log in the second before it saved the manifest, so its image had files that nothing named.
That is [O26](O26-saved-manifests-lagged-with-many-shards.md), which we had thought to need three lost disks. A backup now trims only as far as its own saved tree reaches, unless that takes 10 s or its disk is short of room.

| Not chosen | Why |
|---|---|
| Setting such records aside at once | Every member that returns from a reboot has some. |
| Stopping hand-offs while files are missing | One shard's debt would in the end refuse the writes of all shards on its node. |

**Tests.** `HoldersOnImages.*`, and `StaggeredImages.*`, which images the nodes in any order while writes go on.

**Cost.** The first trim of an epoch comes a tick or two later, and each trim of a backup about a second later. `Append` and `Ack` each have one more field, which release 0.4.0 ignores: its members still trim at once.
A salvage may replay the last records of an old image though it can't prove that they committed, as it always could for the latest log.

**Trimmed records in `set-aside/`.** A salvage took back only those that the node had not trimmed, so none that could stand in for a lost run. It now takes them all, but for trimmed ones from before the last salvage, which may have been given up.
The trim itself is not lowered, since the node would then tell of a log with a gap at its start. The test is `HoldersOnImages.LoseNothingThoughTheRecordsWereTrimmedAndLieOnlyInSetAside`.
At first they were [copied into the log](GL2-each-salvage-copied-the-log-in-set-aside-again.md).

**What has no fix.** Let every holder be imaged before a write's hand-off, with the backup's log lagging, and both write nodes after they have reused the file of its record. No image then has a byte of that write, so no program can give it back.
Nor can the running cluster prevent it. It is not told of an image, and images may be hours apart, so its write nodes would have to keep their logs for ever. A write that waited for a holder's disk as well would need three machines, and would stop whenever the backup does.

What is left to do is to refuse, and the copy does: its log names a table that nobody has. It shows no old value, also after a plain salvage, until `--accept-loss` [asks for what is left](R4-one-lost-value-brought-old-values-back.md).
`KnownImages.HoldersAreImagedBeforeAHandOffAndMembersAfterItsTrim` asserts that, and is expected to fail on the write itself. The runbook has the write nodes imaged first: each write is then in their logs, or in files that the later images have.
