# TF2: Two histories in two chains went unnoticed

Area: archive. Kind: bug. State: fixed.

**Found by** a test of [the feed](TF1-silent-misses-of-the-feed.md), in the simulator. It runs the two clusters in turn and joins their objects.

**How it showed.** A stopped cluster was copied, and both started over five minutes later. Each began new chains, and would have seen the other's only once those had bases. Then `verify` found nothing, status named no trouble, and the latest second was of whichever had the longer log.

**Cause.** Audits and readers looked for two histories only within one chain. Two chains passed for those of two backups of one cluster.

**Fix.** The catalog, through which every reader chooses its second, compares the first base, the last base and the end of each of a shard's chains. Two points in different epochs are of two histories if either holds:

- The epoch falls as the index rises, with no salvage between them.
- The time falls by 5 s or more, though both chains succeed the same one and are of one era.

No second from where they parted is then offered. The backup that sweeps the archive reads the catalog, so it stops and status names the trouble, within 15 minutes or half of `--base-every`.

| Other way | Why not |
|---|---|
| The rule within a chain, as the feed uses it | The time may rightly fall between a chain and its successor. The feed's error passes, but the catalog's would spoil a sound archive for good. |
| Audits read the catalog when they meet another chain | We built that first. They look only at log after their own base, so they missed a copy that had stopped by then, while readers refused the archive. And a large archive is audited no more often than it is swept. |
| A backup proves each rival chain by its own log, and leaves a mark | That is exact, but it needs a new kind of object, and a trial copy must write nothing. |

**What that could not tell.** If one of the two stopped within seconds, with a shorter log and the lower epoch in every shard, its chains looked like the other's past. That is the case of [a cluster that has moved](RV2-a-copy-wrote-into-the-originals-archive.md), and the one that stopped says so when it starts again.

**Tried by another model,** with two real clusters side by side on one folder.

- Of ten pairs, eight both wrote, and readers refused the latest second each time. In the other two the later one started 2 or 3 s behind, and stopped by itself.
- In three of the eight, the `--at` that the refusal advised came after the parting, and twice it had shards of both. Idle clusters that start in the same second give their first bases the same names, so one replaces the other. The loser's audit then begins a second chain, and we took the later of the two chains' starts for the parting. It is now the last second that both chains go on from. Until that audit, 4 s later, a shard has only one chain, and [no fork shows](TF3-two-clusters-gave-their-bases-one-name.md).
- No sound archive was refused, in three returns to the same images, after kills and pauses, or in the archive's simulated tests with other seeds. Only reasoned: the second rule could err before format 5, if the clocks are set back while a chain's first base is being written.

**Tests.** `TwoHistoriesInTwoChains.*`, with nine pairs of loads. All fail without the fix, but none needs the second rule. `FindFork.*` does.

## The second fix

**A chain records the lineage that its backup knew when it began,** which is the epoch at each index of its log. A point of another chain at such an index, with another epoch, is of another history. That is the proof by which a backup goes on with a chain, now made by every reader. It needs no mark, no new kind of object, and no backup that happens to look.

| Other way | Why not |
|---|---|
| Count any fall of the time, and not only one of 5 s | It misses a copy that ended before the original's first second |
| Take two epochs with one number for two histories | It misses an original that has failed over once |

**Cost.** About 15 bytes in each base for each epoch that the backup has seen. Older programs ignore the field.

**Limits.** The lineage reaches back to the last hand-off before the epoch in which the backup began to ship the shard. To be missed now, the original must also have handed off, changed its epoch and changed or restarted its backup in every shard, with no backup reading the copy's chains meanwhile. The feed still serves a copy's changes until the fork shows, since until then the copy is a cluster that has moved.

**Tests.** `ShortLivedCopy.*` and `FindFork.GoesByTheLineageWhereThatReaches`.

**The second fix was tried by another model,** on real processes. No sound archive was refused: thirteen runs of one, begun while pairs of nodes were killed or paused, and archives that went from 0.5.0 and 0.6.0 to this release, partly back, and on to version 6. Before `tercet upgrade`, both old programs read the new chains. The short-lived copy itself has run only in the simulator.
