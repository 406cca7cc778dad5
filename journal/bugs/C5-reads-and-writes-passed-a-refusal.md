# C5. Reads and writes passed each other behind a refusal

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients.

**How it showed.** In an outage of 2 s, `GET k`, `DEL k` got `-CLUSTERDOWN` and `1`. redis-py repeated both and returned `[None, 0]`, so the value was deleted unseen.
`SET k new`, `GET k` got `-CLUSTERDOWN` and the old value.

**Cause.** The second command waited for the first, and then had a timeout of its own. Only a refused write raised the fence, and only writes looked at it.

**Fix.** A refused read fences the slot's writes, and a refused write all its commands, by [the same mechanism](W1-a-pause-lifted-the-fence.md). A read does not fence reads, so a client
that polls is answered as soon as that is possible. A backup forgets its fences when the connection has nothing under way, or one stray write would end its reads of the slot.
redis-py now raises an error for the first pipeline, and nothing is deleted.

**Tests.** `Ordering.NoWriteIsAcceptedBehindARefusedRead`, `NoWriteIsAcceptedBehindARetriedRefusal`, which used to expect the stale read, and `BackupOrdering.*`.

**Cost.** A connection whose write was refused can't read that slot until the log commits again, though a new connection can.

**Scans.** A scan across shards passed every fence, so `SET k new`, `PREFIX k` could get `-CLUSTERDOWN` and the old value. Now `PREFIX`, `RANGE`, `SCAN` and `DBSIZE` get the same error
behind a write that an outage refused, until the connection ends (`Ordering.NoScanPassesAWriteThatAnOutageRefused`).

**What we set aside.** Such a scan is still answered behind `-MOVED`, and truly: that write has not been applied. Redirecting the scan would have a library repeat it after the
later writes of the pipeline, which is the same fault the other way round. An error would break planned moves, and `-ASK` is not followed by the clients of one node that send `SCAN`. Nor would a library
gain: redis-py sends a pipeline's scan to the owner of its first argument, and so keeps no order between it and other slots anyway.
A read that reaches a backup after its `-MOVED` for a write has left is answered too; that is [W11](W11-a-split-pipeline-misses-its-own-write.md).
