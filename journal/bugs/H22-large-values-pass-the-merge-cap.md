# H22. Large values passed `merge_bytes_per_second`

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the deep levels.

**How it showed** in 0.2.0. With a cap of 1 MiB/s and values of 1 MiB, merges wrote 62 MiB in 10 s, which was all that
they had to move. With values of 8 KiB they wrote 9 MiB.

**Cause.** A step was charged its planned size, a twentieth of the cap (`src/deep/merge/merge_pool.cc`), but always ends with a
whole entry. So a value above that size passed the cap by their ratio.

**Fix.** A merge tells by how much each step overran, and the pool books that too, so the next step of any merge waits for it.
The overrun also counts as progress, by which hand-offs are let in, and comes off the merge's estimate of what is left.

**Test.** `MergeCap.HoldsForValuesThatAreLargerThanAStep`.

**Cost.** With a cap set, large values merge as slowly as it says. One value is still moved in one piece, so the cap holds on average.
