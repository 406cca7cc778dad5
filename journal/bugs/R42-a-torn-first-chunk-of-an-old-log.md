# R42. A torn first chunk of 0.1.0 counted as damage

Area: log. Kind: bug. State: fixed.

**Found by** a model reading the project's records. It had only been reasoned about.

**Cause.** A file with no sound chunk of version 1 was read as version 2, where its sectors have wrong stamps. The node stopped vouching after a mere power cut.

**Fix and test.** Those of [R5](R5-a-changed-byte-in-an-old-log.md), which treats a first chunk like any last one. It costs nothing.

**What is left.** If the sector with the header is the one that is missing, nothing says which version the file has, and it still counts as damage.
