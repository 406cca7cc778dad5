# R44. A hung disk hung a controller that had a new folder

Area: control. Kind: bug. State: fixed.

**Found by** a model reading the project's records.

**How it showed.** A controller on an empty folder reached etcd while its disk hung. `/health` gave no answer, and a dead owner's shards stayed down.

**Cause.** `ClusterMemory::Remember` synced on the loop, so that the cluster was on its disk before the first write.

**Fix.** It saves on a worker, and nothing waits. Since [W7](W7-a-second-cluster-on-silence.md), blank nodes make no cluster without an order, so that file is no longer the only guard. The kept patch, which made reports wait, is deleted.

**Test.** `Founding.AControllerWhoseDiskHangsStillLeads`.

**Cost.** None seen.

**What failed.** An earlier attempt was dropped because it broke two tests, and nobody traced them. This one broke two as well. Any new job for a worker shifts the simulator's random numbers, and both tests depend on those:

- `Owner.ANewOneReadsNothingOlderThanItsLogWhileItReplays` stalls every read of a disk. If the standby is the member that lacks the last write, the change of epoch itself needs such a read, and rightly waits. The test now lets that write arrive first. A model that checked the change found it as strict for its purpose but narrower, so the other case is now `ANewOneThatLacksTheLastWriteReadsNothingOlder`.
- `Pacing.ClientsThatWaitForTheirRepliesAreSeldomHeldBack` gave 0.063 against its bound of 0.05. By reading, one trial of the gauge that succeeds by chance is enough. It passed again on the next commit of main, unchanged, so it is still fragile. No answer depends on it.
