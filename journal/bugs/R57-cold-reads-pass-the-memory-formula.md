# R57. Cold reads take a holder far past the formula for memory

**Still open.** No fix has been tried.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. Two clients each pipelined 1,000 `MGET`s of 32 small deep keys, whose files were not in the
page cache. Both holders peaked at 392 to 418 MiB, where the formula allows 157. With the files cached they stayed under
40.

**Cause.** 1,024 searches may be begun, whatever they hold (`src/deep/cold_reads.cc`), and a search grows with its
query's keys.

**A way to fix it.** Admit searches by their bytes, in the budget of S5, and give the formula that term.

**Test.** `test_cold_reads_keep_a_holder_within_the_memory_formula`, in `tests/known/test_large_requests.py`. It is
expected to fail.
