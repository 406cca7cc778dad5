# X31. A new owner whose reads of the log hung kept its shards, and scans failed

Area: log. Kind: bug. State: fixed in part.

**Found by** a model testing the core.

**How it showed**, in 0.2.0 too. Reads of one write node's log hung while its syncs worked, and another write node was killed. The first took its shards and never replayed them.
45 s later every scan across shards got `-CLUSTERDOWN`, and status named no trouble. It also showed once with reads that took up to 1.5 s each.

**Cause.** Reads of the log were not watched, and a replay asked its own disk first, with no timeout.

**What failed.** Only showing these reads to the watch of [X30](X30-a-hung-write-of-a-table-went-unnoticed.md). The node was relieved, and under load shards then stopped altogether.
An owner that is relieved may alone have its last, uncommitted records, and the next epoch waits to copy them. Such a tail was left out if its read failed, but a read that hangs never fails.

**Fix.** A read of the log is overdue after 2 s. While a node has one:

- It tells a new epoch that the end of its log may be unreadable. The rule for a damaged tail then applies: records that are known never to have committed are left out.
- A fetch asks other nodes first, and its own disk last, for up to 16 s, since that may only be slow.

The watch now sees reads of the log, and the read of [X35](X35-a-log-whose-reads-all-failed.md) finds the hang within seconds even if nothing replays. Other nodes ask one with a `hung-disk` last.

**What then still waited.** If an owner dies in the seconds before its partner is relieved, a shard's last acknowledged write may be only on the dead node and the unreadable log. That shard waited until either was back.
Under load that was about every other run. It takes two faults, and to go on would lose the write. With the dead node started again, and the reads still hanging, every shard served in 17 runs of 19. In the one of the other two that was examined, the dead owner had never synced the record, and status asked for a salvage that loses nothing, as in R36.

**Second fix.** The partner had that record in memory moments before. A node now keeps a copy of its last 512 KiB to 1 MiB of records, and gives them from there while a read is overdue. Using them always would be quicker, but reads are also what finds a damaged log.
It costs up to 2 MiB or so, and one more copy of each record, which was not measured. The tester's case passes with the kill straight after the write. A record that is longer, or older, or from before the partner's restart, is still waited for.
The test is `LostTail.ARecentRecordWhoseReadHangsComesFromMemory`.

**Tests.** `Fence.AnOwnerWhoseReadsHangReplaysFromAnotherMember` and `LostTail.ARecordThatNoOtherMemberHadIsLeftOutIfItsReadHangs` fail without the fix. The test after each has its bound.
On real processes, under load: `test_node_whose_reads_of_the_log_hang_does_not_keep_the_shards_that_it_takes_over`, and the case `hung-log` of `test_node_with_a_dead_disk_loses_its_duties`. The tester's idle case passes if the kill comes 0.2 s after the last write, and fails so without the fix.

**Cost.** A timer for each fetch. A disk whose reads take over 2 s has records fetched from others, and one whose reads take over 16 s replays only what others have. Reads that stay just under 2 s are treated as before.

**Why the rest has no fix.** An acknowledged write is on two members. If one is dead and the other's disk answers no read, only that one's memory can give it. The third member may lag by any amount, since a commit does not wait for it, so no bounded memory holds all that it lacks.
To go on would lose the write, so the shard waits, and serves once either copy is back. That is the manual's limit that progress needs two sound members.
More memory only moves the line. One record of the largest size takes 64 MiB on every member, which would put small containers at risk in plain use, to shorten a wait after two faults.
`KnownHungLog.AnOwnerDiesWhoseLastWriteIsOnlyInALogThatHangs` is expected to fail, and `test_hung_log.py` runs the tester's case on real processes.
