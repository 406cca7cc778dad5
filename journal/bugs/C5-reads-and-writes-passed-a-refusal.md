# C5. Reads and writes passed each other behind a refusal

**Found by** a model testing the clients.

**How it showed.** In an outage of 2 s, `GET k`, `DEL k` got `-CLUSTERDOWN` and `1`. redis-py repeated both and returned `[None, 0]`, so the value was deleted unseen.
`SET k new`, `GET k` got `-CLUSTERDOWN` and the old value.

**Cause.** The second command waited for the first, and then had a timeout of its own. Only a refused write raised the fence, and only writes looked at it.

**Fix.** A refused read fences the slot's writes, and a refused write all its commands, by [the same mechanism](W1-a-pause-lifted-the-fence.md). A read does not fence reads, so a client
that polls is answered as soon as that is possible. A backup forgets its fences when the connection has nothing under way, or one stray write would end its reads of the slot.
redis-py now raises an error for the first pipeline, and nothing is deleted.

**Tests.** `Ordering.NoWriteIsAcceptedBehindARefusedRead`, `NoWriteIsAcceptedBehindARetriedRefusal`, which used to expect the stale read, and `BackupOrdering.*`.

**Cost.** A connection whose write was refused can't read that slot until the log commits again, though a new connection can.

**What is left.** A scan across shards passes a fence: it has no slot to be redirected by, and refusing it would give errors in planned moves. A read that reaches a backup after
its `-MOVED` for a write has left is answered.

`test_a_scan_across_shards_does_not_pass_a_refused_write`, in `tests/known/test_scans.py`, shows the first of those, and
is expected to fail.
