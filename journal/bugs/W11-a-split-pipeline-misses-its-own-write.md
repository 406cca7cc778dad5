# W11. With backup reads, a pipeline does not read its own write

**Found by** a model testing the clients. **Open:** the server can't fix it.

**How it showed.** With backup reads on, `GET k`, `SET k new`, `GET k` in one pipeline returned the old value twice, in 196 of 200 runs of redis-py and in all of ioredis.

**Cause.** redis-py sends the reads to a backup and the write to the owner, at once. Nothing in a read says that a write on another connection is meant to come first, and the write may not
have reached any node yet. ioredis sends all to the backup, and then repeats each redirected command by itself, the reads to a backup again.

**What changed.** A backup now [redirects a read that waits behind a refused write](C5-reads-and-writes-passed-a-refusal.md), which does not stop that repeat. `docs/clients.md` says to use a
client that reads from the owners, or `MULTI`, for a pipeline that mixes reads and writes.

**A second look.** For redis-py the backup gets `GET k`, `GET k` and nothing else, which are the same bytes as from a program that reads twice. To answer the second with the new value it would have to
wait for a write that may never come, and to answer the first with the old one it would have to hold that write back. Only listing no backups would do, and that ends backup reads.

**Tests.** `test_a_batch_reads_its_own_write_in_a_transaction_or_from_the_owners` holds both pieces of advice, for both libraries. `test_a_pipeline_with_backup_reads_reads_its_own_write`, in
`tests/known/test_stock_clients.py`, is expected to fail.
