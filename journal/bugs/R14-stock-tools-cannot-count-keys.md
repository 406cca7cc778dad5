# R14. Stock tools can't count a node's keys

**Still open.** No fix has been tried.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. With 1.2 million keys on a node, `DBSIZE` gave `-ERR`, and `redis-cli --cluster info`
printed only that error. `INFO` has no section for keys or memory.

**Cause.** `DBSIZE` counts by scanning, and gives up at a million keys (`src/resp/scan_commands.cc`).

**A way to fix it.** Past the limit, give an estimate from the runs' counts, and put it in `INFO` too. The test allows
an error of a tenth.

**Test.** `test_stock_tools_count_the_keys_of_a_large_node`, in `tests/known/test_stock_clients.py`. It is expected to
fail.
