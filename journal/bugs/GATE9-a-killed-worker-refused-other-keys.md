# GATE9. A killed worker got other keys refused

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model).

**How it showed.** After a pipeline of 60,000 keys was lost, all of 1,000 writes to other keys were refused.

**Cause.** Beyond 512 keys, only slots were kept.

**Fix.** Marks are exact for as long as there is memory. See [exact repeats](../exact-repeats.md).

**Test.** `ALongCallFencesNoOtherWriteOfItsSlot`. The tester's script starts the same worker again with the same values,
which is now rightly refused as a repeat. With other values in each round, 0 of 1,000 writes were refused, three times.

**Cost.** A file of 16 MiB in `--data`.
