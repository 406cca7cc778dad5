# V16. With default settings, memtables took up to 4 GiB

Area: speed. Kind: bug. State: fixed.

**Found by** a model that compared the manual with that of 0.3.0, which promised 256 MiB.

**Cause.** The default [followed the machine](../tops-in-memory.md), for speed. It guessed how many nodes share the machine, and that nothing else does.

**Fix.** The default is 256 MiB again, and the guess is deleted.

**Test.** `test_memtables_take_no_more_than_their_default_on_any_machine`.

**Cost.** In that page's run of the rollout mix, the small budget took a sixth more CPU and a third more disk writes. It was not measured again. `memtable_bytes=4GiB` gives the old behaviour, and the benchmarks now name it.

**What is left.** Receipts still add up to 128 MiB to the backlogs. Without them a gateway could not give true replies.
