# S7. Pages that wait for a slow reader are charged to no budget

**Still open.** No fix has been tried.

**Found by** a model testing what one client can do to a node.

**How it showed** in 0.2.0. One client pipelined 700 one-tag `PREFIX` of 3 MB each, and did not read for 5 s. The owner
grew to 3.5 to 4 GiB, where replies may take 512 MiB, and stalled for 1 s. With the default `suspect_after`, 1,000 such
pages got it found down.

**Cause.** A read that is parked clears its reply, which keeps the buffer, while only its size is charged
(`src/resp/reply.cc`). Besides, up to 1,024 reads of a connection fetch their rows at once, uncharged.

**A way to fix it.** Free the buffer, charge capacity, and limit a connection's reads under way by bytes. `MGET` has the
same path.

**Test.** `test_pages_that_wait_for_a_slow_reader_stay_within_the_limit_on_replies`, in
`tests/known/test_large_requests.py`. It is expected to fail.
