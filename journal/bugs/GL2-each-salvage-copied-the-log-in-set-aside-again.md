# GL2. Each salvage that accepted a loss copied the log in `set-aside/` again

Area: log. Kind: bug. State: fixed.

**Found by** a model acting as tester of the fix of [OP6](OP6-a-copy-lost-writes-that-an-image-had.md), which caused it. No release has it.

**How it showed.** A node's `set-aside/` held 25, 51 and 76 MiB after three salvages. Nothing was lost.

**Cause.** Before it answered a salvage's seal, a node appended all the shard's records in that folder to its log, with no check for room. The salvage went on without them once more, so the copies were set aside too.

**Fix.** The node only notes where those records lie (`log/wal/set_aside_log`), lists them in its answer, and reads them from there for whoever asks. So members copy just what the shard goes on with, by the usual fetch, which minds their room.
Only the untrimmed records of the node's present epoch are still copied, as its answer must tell of that log as a whole. That is [what a start could not read](T3-an-outage-of-part-of-a-disk-passed-for-bad-sectors.md), and the salvage ends that epoch.

**Not chosen.** Setting no record aside that lies at or below the trim. The copy would still fill a tight disk for a while, and the trim of a node that has left the shard's log never rises.

**The same mistake in memory.** The index had a place for every record between an epoch's first and last, so one old record could take gigabytes. A guard left such records out of the salvage, which gave up writes, and it did not cover a member that fetched one.
`Series` now keeps far records in pieces of their own, and the guard is gone.

**Tests.** `LogsSetAside.AreNotCopiedAgainByLaterSalvages`, `LogEnd.TrimmedRecordsThatAreTakenBackAreNotCopied` and `Series.AgreesWithAMapHoweverFarApartItsRecordsAre`.

**Cost.** 12 bytes of memory for each record there, until the shard's next trim. A look-up in the index passes a map that nearly always has one entry; most appends make none. Not measured.
