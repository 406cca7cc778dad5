# X15. A lost log segment was fetched again at one record a second, under `Healthy`

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the core, as it tried to break the fix of [X11](X11-syncs-of-a-removed-segment.md).

**How it showed.** A running backup's log files were removed. The node noticed, and status went on saying that every shard was fully copied. The write node's disk was then replaced by the runbook, and 300 acknowledged writes were on no disk. Seven
runs of `salvage --accept-loss` freed nothing, as the backup kept offering records that it did not have.

**Cause.** A record counted as held until a read of it failed, and a read stopped at its first failure. So each pass over a condemned segment, once a second, learned of one loss in each 256 KiB. X11's own test had a single record.

**Fix.** A read goes on past a failure and judges every record. Damaged segments are all read through in the next pass, outside the budget for tidying. The damage is logged once for a segment.

The same tester noted that emptying a file, as a log rotation does, escaped X11's checks. The look each second now compares sizes, and the writer halts its node rather than write behind a hole.

**Tests.** `LogDisk.AllThatARemovedSegmentHeldIsMissedAtOnce`, `ASegmentThatIsEmptiedUnderAnIdleNodeIsFetchedAgain` and `ANodeAcknowledgesNothingMoreOnASegmentThatWasEmptied`.

**Cost.** One more `fstat` for each sync, and an `open` of each segment each second. Not measured.

**The first seconds.** For up to 2 s after the files went, status still counted them. A node now looks for its files when the leader [calls it](D2-healthy-with-a-holder-down.md#the-first-second-of-a-fault), unless its disk takes over 0.1 s to say. `ThreeHolders.ALogWhoseFilesHaveJustBeenRemovedIsNoCopy` shows that. Since 0.4.0 [`tercet verify`](../verify.md), with which every replacement of a disk begins, reads the log itself.
