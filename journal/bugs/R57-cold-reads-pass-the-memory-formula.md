# R57. Cold reads take a holder far past the formula for memory

Area: speed. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. Two clients each pipelined 1,000 `MGET`s of 32 small deep keys, whose files were not in the
page cache. Both holders peaked at 392 to 418 MiB, where the formula allows 157. With the files cached they stayed under
40.

**Cause.** 1,024 searches may be begun, whatever they hold (`src/deep/read/cold_reads.cc`), and a search grows with its
query's keys.

**Fix.** The count is gone. A message whose queries need the disk reserves [their room](S6-conditional-writes-over-large-deep-values.md) and a cap on their pieces, from 48 MiB for small reads and 64 MiB for large ones.
`Misses` keeps to that cap: a search that needs more blocks a worker and keeps nothing. A message that must wait first drops the answers that it had from memory, so that
nothing waits while it holds bytes, and the line can't deadlock. After `request_timeout` it is refused unread.

**Test.** `Reads.FewOfALongLineOfColdSearchesBeginAndTheRestAreDroppedWhenNobodyAwaitsThem`. It replaces the test of the count of 1,024.

**Cost.** About 2,000 cold keys can be under way in batches, and from 150 to 550 if each is a query of its own. A holder that has to put a message off searches its memory twice. Not measured.
