# H24. A deep file that could not be opened was never repaired

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing outages of the tree.

**How it showed.** A backup's table gave EIO at every open. Its reads were passed to other holders, nothing was repaired, and status said fully copied.

**Cause.** Only a missing file counted as damage, so that a lack of descriptors would not condemn sound files. Both had the same error code.

**Fix.** A lack of descriptors has a code of its own. Every other failure of an open [puts the file in doubt](H16-a-passing-error-condemned-a-file.md), so it is no copy, and is replaced.

**Test.** `Scrubbing.AFileThatCanNotBeOpenedIsReplaced`, and `Scrubbing.ALackOfDescriptorsNeitherCondemnsNorVerifies` for the other side. The simulator's disk can now refuse to open one file.

**Cost.** None.
