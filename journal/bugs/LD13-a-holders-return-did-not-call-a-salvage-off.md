# LD13. A waiting salvage went ahead though the holders had returned

**Found by** a model reading the fix of [LD2](LD2-a-return-set-a-waiting-salvage-off.md).

**How it showed.** In the simulator, a shard lacked its deep files, and `salvage --accept-loss` waited for a write node's lease. That node and both holders returned, and the order was given before the owner had found the files. The key survived.

**Cause.** Only the return of a member of the active epoch called the order off. But no placement names a holder or a member that has been replaced.

**Fix.** When the wait ends, any node that has come up since the order calls it off.

**Cost.** If that node was new or of no use, the operator runs the command again.

**Test.** `LeaseOnKnownBoots.ASalvageSparesAShardWhoseHoldersReturnWhileItWaits`. Before the fix the command answered "1 shards go on" there.
