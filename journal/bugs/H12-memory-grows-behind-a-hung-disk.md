# H12. Memory grows without bound behind a hung disk

Area: speed. Kind: bug. State: fixed.

**Found by** a model testing the log and the control plane.

**How it showed** in 0.2.0. A backup whose file writes hung grew to 2.8 GiB with 2.8 GiB of writes, at
`memtable_bytes=32MiB`. In an idle cluster of 2,048 shards that waited for its seals, it grew by 7 MiB a second. Since
[H1](H1-abandoned-proposals-piled-up.md) was fixed, that second case grows by only 12 MiB in 30 s, and has no test; each
seal still waits.

**Cause.** `src/top/shard_top.cc` stops counting a forgotten memtable, which its queued flush still holds. Seals are
repeated twice a second, and each waits for the sync (`src/log/shard_log.cc`).

**Fix.** A flush holds its memtable only while it writes. A top has one flush with the workers at most, even after it has forgotten that memtable, and counts the memtable for as long as
a worker holds it. A repeated seal takes the place of the one that waits, and awaits the same sync.

Every other use of the workers was then read for the same mistake, and these had it too:

| Work | Now |
|---|---|
| Reads of the log, for followers that ask again and again | They reserve from 64 MiB, and end empty after 4 s in line |
| Searches of the top, each of which pins memtables | 64 are with the workers at most. Each fails at its deadline, and lets go of its memtables |
| The measuring of free space, and the count of files set aside | One of each at a time |

**Test.** `Top.MemtablesThatAreForgottenBehindAHungDiskLeaveNoFlushesWaiting`, `LogDisk.SealsThatAreRepeatedBehindAHungSyncWaitAsOneAndAreAnsweredAfterIt` and
`LogDisk.ReadsOfTheLogDoNotPileUpBehindAHungDisk`.

**Cost.** A flush waits for an abandoned one of the same shard to end. Not measured.
