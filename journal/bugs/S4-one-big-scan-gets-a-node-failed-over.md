# S4. One big scan gets a healthy node failed over

**Still open.** No fix has been tried.

**Found by** a model testing what one client can do to a node.

**How it showed** in 0.2.0. One `PREFIX {` returned 2.5 million small keys of 50 tags, a legal reply of 52 MiB. Another
client's `PING` waited 1.4 s, and one or two nodes were found down. On busy cores the scan ends in `-CLUSTERDOWN`
instead, with every node up. Pages of 10,000 rows do no harm.

**Cause.** `src/scan/page.cc` sorts all rows on the event loop, on each owner and again on the node that gathers them.
Encoding and decoding take one turn each too, and heartbeats share that loop.

**A way to fix it.** Merge the sorted pieces in bounded steps or on a worker, and build the reply likewise. Or limit a
reply's rows, with the error that says to page.

**Test.** `test_one_big_scan_gets_no_node_found_down`, in `tests/known/test_large_requests.py`. It is expected to fail.
