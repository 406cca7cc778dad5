# O30. After one salvage under a clock past 2109, a returning holder deleted the only copy

Area: time. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of O1. That fix caused it, and no release has it.

**How it showed.** A plain salvage ran under a controller whose clock was 100 years ahead. Later all nodes were given up. A merge node returned with the only copy of 2,000 keys, and deleted it.

**Cause.** One limit capped both the clock and the epoch's number, so every later salvage gave its manifest the same mark, and the holder saw no news.

**Fix.** The clock is capped at half of the limit on the number.

**Test.** `SalvageMark.AWrongClockNeitherTakesTheEpochBackNorUsesUpTheIndexes`.

**Cost.** None. Nothing else was tried.
