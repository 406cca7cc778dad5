# S9. Pipelined reads of large values get a false `-CLUSTERDOWN`

**Still open.** No fix has been tried.

**Found by** a model testing what one client can do to a node.

**How it showed** in 0.2.0. One client pipelined 1,000 `GET`s of deep values of 4 MiB, and read at once. Up to 224 got
"no node with the files of shard 7 answers", with every node up. Holders reached 1 to 2.7 GiB.

**Cause.** `src/deep/remote_reader.cc` turns a holder's "overloaded" into "unavailable", and `OwnedShard::Excuse` says
"down" for any read that timed out without an error. R16 is the opposite mistake in the same place.

**A way to fix it.** Keep the holder's code, and say `-OVERLOADED` while the shard serves. Pace the reads (S5, S7), so
that they succeed.

**Test.** `test_pipelined_gets_of_large_deep_values_get_no_clusterdown`, in `tests/known/test_large_requests.py`. It is
expected to fail.
