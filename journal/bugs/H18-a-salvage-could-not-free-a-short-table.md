# H18. A salvage could not free a shard whose table was cut short on every holder

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the deep levels for outages.

**How it showed.** Three times `tercet salvage --accept-loss` said that the shard goes on, and it stayed stuck.

**Cause.** Holders took a file of the wrong size for missing, but listed it for the salvage, which compared only ids.

**Fix.** The salvage names the files that it wants with their sizes, and a holder answers by the same test by which it serves them.

**Test.** `SalvageOfFiles.ATableThatIsCutShortEverywhereIsGivenUp`.

**Cost.** None beyond a longer request.

**What is left.** The salvage does not read the files. A copy with wrong bytes that nobody has read is kept, the shard is stuck again once somebody does, and a second salvage frees it. Reading everything first would hold a shard for minutes.
