# TB4: Slow readers of a large value stop the feed

Area: archive. Kind: bug. State: fixed.

**Found by** a tester (a model), in the fix of [CN3](CN3-the-feed-closes-readers-that-read.md).

**How it shows.** 32 consumers read a value of 15 MiB at 100 KB/s. Another, which followed only small keys, saw nothing for 35 s and more, and was told that the repository was slow.

**Cause.** No reader got a turn while unsent replies filled their room.

**Fix.** A reply is sent only if it leaves as much room as it takes, or if half of the room is free, or if it has at most 32 KiB. Otherwise it is dropped, and read again when there is such room, which is then reserved for it. Turns go on meanwhile. After 30 s of that wait, the error names the lack of room. A fixed part of the room for small replies would only have moved the bug to the size at its border.

**What it costs.** A reply that waits is read twice. Seven replies of 15 MiB are under way at once, where there were up to 16. Very many slow readers of smaller replies can keep a large one waiting until they have caught up.

**Test.** `ChangeFeed.SlowReadersOfALargeValueStopNoReaderOfSmallOnes`.
