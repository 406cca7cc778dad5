# D2. Status was `Healthy` while a holder was down, so replacing disks in turn lost everything

Area: control. Kind: bug. State: fixed.

This file also has the design that [D1](D1-no-shard-exposed-while-its-log-lay-in-one-zone.md), [O3](O3-healthy-with-no-holder-up.md),
[O4](O4-stuck-shards-counted-as-serving.md), [Y3](Y3-an-empty-backup-counted-as-a-copy.md) and [K12](K12-single-copy-fell-to-zero.md) share.

**Found by** a model testing for lost data.

**How it showed.** The runbook's "Replace a disk", scripted over one merge node and two backups that each took 5 s to start. Status said
`Healthy: 4 of 4 shards serve, 4 fully copied` all three times, the last with no copy left. All 400 keys were lost.

**Cause.** Status asked whether the *live* holders were whole, and excused a dead one that nobody could replace. With no live holder, every
test was true of the empty set. Behind that, four places each had their own idea of a copy: `fully_copied`, `single_copy`, `zone_exposed`
and the ruling on a dead node's removal. None looked at who held the log.

**Fix.** Three steps, each in one place.

| Where | What |
|---|---|
| The owner (`log/replication/leader.cc`, `deep/owner/publisher.cc`) | Reports which members and holders are *lacking* (unheard, copying, damaged, or behind for seconds) and which are only *trailing* |
| `control/shards/holdings` | Keeps the last such word, by process, also when the shard stops serving |
| `control/status/copy_count` | Drops every process that is down, unheard, restarted, stalled or stopping. All counts and rulings read the result |

A shard with a listed holder down is not fully copied, nor is one whose files are on one machine. Once a dead node has left the placements and
nobody could take its place, status says `DEGRADED`, with a trouble of the new kind `role`. So does a cluster with no merge node up, which used to be `Healthy`.

*Why "trailing".* A write commits on two of three members and a file on two of three holders, so under load there is almost never a moment when all have
everything. Two backups can each lack a different new file while every file is on two machines. An exact count would flap, and a count that
forgives a few seconds is wrong just when a holder dies, since the dead one may have had the only second copy. So a trailing node counts while all
its fellow keepers are present, because the commit rule then vouches for the newest data, and stops counting the instant one is missing.

*Among nodes of 0.2.0.* Their reports lack the new field. Their log counts only once `log_copied` is set. Their word for a holder is checked against that
holder's own `missing_bytes`, which is for the whole node, so during a rolling upgrade a backup that is copying any shard counts for none. That errs on the safe side.

**Tests.** `tests/whole/copy_count_test.cc`, above all `ThreeHolders.EachDiskMayBeReplacedTheMomentThatStatusIsHealthy` and
`SteadyLoadOnUnequalDisksNeverMakesStatusFlap`; `Failover.UnderOwnersOfAnOlderReleaseAHolderThatLacksFilesIsNoCopy`; and the seeds of [R67](R67-seeds-waited-longer-than-status-asked.md).
`Failover.NewBackupEndsTheGraceOfADeadOne` demanded `healthy` with a listed backup dead, which is this bug. It now demands that all shards serve, none moves and none is fully copied.

**Cost.** A few bytes for each shard in a report, in a field that 0.2.0 ignores; not measured. With a backup down and no spare, `healthy` is false for the
20 s of its grace. After that the leader's `/health` answers 503 until the backup returns or is removed. `single_copy` rises for a moment when an owner dies, and while a log moves to two new members.

**What failed.** The first version still said `Healthy` for an instant after a write node had handed over its shards and exited, before the leader's probe failed; a node that is
stopping now holds `healthy` back. It also counted nothing while a leader had no shards (see R67).

## The first second of a fault

For about a second after a machine fell silent, status still counted its copies. A script that cuts the power and then asks is quicker than that. [F2](F2-a-salvage-that-came-too-early-exited-with-0.md) and [X15](X15-a-lost-segment-came-back-a-record-a-second.md) had the same gap.

**Fix.** Before it answers `status` or `salvage`, the leader holds a *muster*: it calls each node that counts as up. One that has not answered within 0.9 s has no copy and no vote in that answer. The muster changes nothing else,
so looking at a cluster can't cause a failover. That is why it does not use the detector's probes. Waiting for each node's next report would need no message, but would make every status take half a second.

**Cost.** One small call to each node, and an `open` of each of its segments, for each status. Just after a silent fault the answer takes up to 1 s. A status that is still in the cache is given again, which is for 0.1 ms for each node and at most 0.4 s.
The first muster had [four gaps](HL3-a-false-all-clear-after-a-stall.md). A node of 0.4.0 answers that it does not know the question, which counts.

**Tests.** `ThreeHolders.OneThatHasJustDiedInSilenceIsNoCopy` and `NoShardServesJustAfterEveryNodeHasDiedInSilence`.

**Still so.** For the first second of an epoch, what was known
of a keeper in the last one stands; `fully_copied` does not rest on that.
