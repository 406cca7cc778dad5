# R22. A disk that failed one write in five was never named

Area: control. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and shown by a model testing them.

**How it showed.** Every fifth write failed on one of two merge nodes, under 10 MB/s. In 40 s it installed no merge, its owner's debt reached 93 of 128 MiB, and status said `Healthy`.

**Cause.** Only three failed probes in a row counted.

**Fix, test and cost.** Errors of real work now count: see [D6](D6-disk-errors-were-told-to-nobody.md).
