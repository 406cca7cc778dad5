# W11. With backup reads, a pipeline does not read its own write

Area: gateway. Kind: bug. State: fixed.

**Ended by the [gateway](../what-clients-see-of-the-gateway.md),** and tested there in `tests/clients/gateway/test_libraries.py`. Since 0.6.0 [nodes refuse this library](../libraries-use-gateways.md), and the allowances and tests below are gone.

**Fixed in part.** ioredis gets an error in place of the old value. For redis-py it is **still open**, and no node can fix it.

**Found by** a model testing the clients.

**How it showed.** With backup reads on, `GET k`, `SET k new`, `GET k` in one pipeline returned the old value twice, in 196 of 200 runs of redis-py and in all of ioredis.

**Cause.** redis-py sends the reads to backups and the write to the owner, at once. ioredis sends a pipeline to one node, which its first command picks. From version 6.1 on it repeats each redirected command by itself, the reads
to a backup again. Versions 5.11 and 6.0 send the whole pipeline to the owner, and were right in all of 200 runs.

**Fix, for ioredis.** A backup notes the keys of such a client's writes until their `-MOVED` has left. A read of one of them gets an `-ERR` that says what to do: begin with a write, or use `MULTI`. Reads of other keys are served as before,
so pipelines that were right stay so.

**Cost.** Another caller's read of that key gets the error too, if it shares the connection and comes in that moment.

**What is left for ioredis.** A read that arrives after the `-MOVED` has left, in a later piece of a long pipeline, is answered. It is the same as a read by another caller that came too early to see the write.

**Why no node can fix it for redis-py.** Take the pipeline above, and a program that sends `GET k`, `GET k` in one thread while another sends `SET k new`, delayed on its way. The backups and the owner get the same bytes in both. Now let that
delay have no end: the backup has then seen a plain pair of reads, which it must answer. So it must answer them in the first run too, before it can know of any write. The owner knows from `READONLY` that the client reads from backups, but sees a lone `SET`.

**What we set aside.**

- *Listing no backups to these libraries,* or refusing their writes after `READONLY`. That ends backup reads for programs that never mix them with writes in a pipeline.
- *`-ASK` to the owner for the read.* ioredis would return the new value, but the owner's death would then end the program ([C13](C13-a-busy-slot-stayed-fenced-and-ioredis-crashed.md)).
- *`-MOVED` that names a slot which is listed with no backup.* It would go to the owner too, but ioredis would refuse pipelines that mix that slot with its neighbours, even with backup reads off.

**Tests.** `BackupOrdering.*` and `test_ioredis_gets_an_error_for_a_read_that_would_miss_its_pipelines_write`. `test_a_batch_reads_its_own_write_in_a_transaction_or_from_the_owners` holds the advice for both libraries.
`test_a_pipeline_of_redis_py_with_backup_reads_reads_its_own_write`, in `tests/known`, is expected to fail.

**The cost, as a tester measured it.** Eight callers shared one ioredis, and each awaited a pipeline of `GET` and `INCR` of the same key. In two runs 1,317 and 117 of 1,600 pipelines got the error, though none read behind its own write, and their `INCR`s were applied. Release 0.2.0 gave none.

**Transactions need no guard.** A backup does not note the writes inside `MULTI`, since ioredis repeats a pipeline that holds a transaction as a whole, at the owner. With version 6.2, four such mixes of reads, writes and transactions were right in 100 runs each.
In a fifth, the write and the read both stood outside the transaction. The read got the error, and so the write failed with `-MOVED`.
