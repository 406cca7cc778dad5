# S6. Conditional writes over large deep values take gigabytes on every holder

**Still open.** No fix has been tried.

**Found by** a model testing what one client can do to a node.

**How it showed** in 0.2.0. A pipeline of 12 kB, with 200 `SET IFEQ` on deep values of 16 MiB, took 1 to 2.3 GiB on each
holder. Sent one by one, they stay within the formula. This is the half of S6 that concerns the deep levels; the other
concerns values in the top.

**Cause.** The owner starts all of a pipeline's lookups at once (`src/roles/write/write_queue.cc`), and holders have no
budget for reads under way (S5).

**A way to fix it.** Bound the lookups under way, and give holders the budget of S5. `SET GET` and counters share this
path.

**Test.** `test_a_run_of_conditional_writes_over_large_deep_values_stays_within_the_memory_formula`, in
`tests/known/test_large_requests.py`. It is expected to fail.
