# LD13. A waiting salvage went ahead though the holders had returned

Area: log. Kind: bug. State: fixed.

**Found by** a model reading the fix of [LD2](LD2-a-return-set-a-waiting-salvage-off.md).

**How it showed.** In the simulator, a shard lacked its deep files, and `salvage --accept-loss` waited for a write node's lease. That node and both holders returned, and the order was given before the owner had found the files. The key survived.

**Cause.** Only the return of a member of the active epoch called the order off. But no placement names a holder or a member that has been replaced.

**Fix.** Any node that has come up since the order calls it off.

**Cost.** If that node was new or of no use, the operator runs the command again.

**Test.** `LeaseOnKnownBoots.ASalvageSparesAShardWhoseHoldersReturnWhileItWaits`. Before the fix the command answered "1 shards go on" there.

## The operator heard of it late

**Found by** a model reading this fix, and then shown in the simulator. A node that came up in the first minute of the wait called the order off only at its end, up to 17 minutes later.

**Fix.** It does so at once, and is named, just as one that goes down. The wait counts from the leases, so the next order adds nothing to it.

A node that keeps restarting still calls each order off until it is stopped or stays up. That is meant: it may have what the shard lacks, and only the operator can give it up.

**Test.** `Lease.ANodeThatKeepsRestartingIsNamedAtOnceAndAddsNothingToTheWait`. Without the fix the command was still waiting 10 s after the node's start.
