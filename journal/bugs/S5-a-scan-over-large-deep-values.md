# S5. One scan over large deep values takes gigabytes on every holder

**Still open.** No fix has been tried.

**Found by** a model testing what one client can do to a node.

**How it showed** in 0.2.0. Forty tags had 15 values of 4 MiB each in the deep levels. `PREFIX { LIMIT 15` took 0.6 to
1.3 GiB on each merge node and backup, where the formula allows 864 MiB. The same page, asked for by its tag, took 0.2
GiB.

**Cause.** With few tags there is no survey, so each owner reads 16 whole pages at once (`src/scan/reader.cc`), and
hedges repeat them. A holder checks its backlog only after it has built an answer (`src/deep/read_server.cc`).

**A way to fix it.** Give each holder a budget of bytes for reads under way, reserved before it reads, and drop repeats.
Read the pieces in order, and stop at a full page. The same budget would settle R57 and the deep half of S6, and most of
S9 and S10.

**Test.** `test_one_scan_over_large_deep_values_stays_within_the_memory_formula`, in
`tests/known/test_large_requests.py`. It is expected to fail.
