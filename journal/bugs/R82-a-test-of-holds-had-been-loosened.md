# R82. A test of scans under writes had been loosened, and others had a new set-up

Area: testing. Kind: bug. State: fixed.

**Found by** a model reading the project's records. No wrong answer is known from it.

**How it showed.** `Scans.OneEndsThoughWritesIntoItsRangeNeverPause` once demanded that its one scan put off a commit. When flushes became rarer that failed, and the test was changed to five scans, of which any one had to.
So four of them could pass without meeting a write. Six more tests had a changed set-up, mostly after a failure.

**Cause.** The cut lasted for one round trip of 6 ms, and a batch may wait for 12 ms. The scan was right to need no hold: the test no longer made the case that it names.

**Fix.** The round trip is now 14 ms, so every cut meets a commit, and each of the five scans must put one off and end. It passes in 30 of 30 seeds, with no change to the system.

| The other tests | What was found |
|---|---|
| `Backup.ALongRebuildReplaysNoLog` reset the dead link first | That left out a real case. Without the reset, 27 of 30 seeds replay 2 to 16 records that went into the dead link, and answer rightly. `LongRebuild.*` now has both: none after a reset, and under 50 without. |
| `Backup::Listed` asks on a new connection | Stricter, since an empty answer now fails. |
| `Backup.ALocalReadDoesNotGoBackward...` waits 20 ms | The read after it may rightly be stale for 2 s. It only sets up the case. |
| `MidMove.*` fills every shard first | The shard that moves then always has files to copy. |
| A `Leadership` test waits 10 ms for a map, and a `Removal` test for a node to be listed | The same assertions, on a state that they need. |

The last four rows were judged by reading.

## Tests that the fixes of 0.3.0 had loosened

These were mended at the same time. None then failed for a fault of the system.

| Test | What it had lost | Now |
|---|---|---|
| The test of 1,024 cold searches | Its successor forced reads onto a worker, and let every search fail | `Reads.FewOfALongLineOfColdSearchesHoldPiecesAndEveryOneEnds` sends 20,000 to a stalled disk. At most 1,024 pieces are asked for meanwhile, and every search gets its value. |
| `Scan.SurveysWhenTheTagsHoldFewerRows...` | It ran only with owners of 0.2.0 | It runs with both. Today's owners must need no second attempt. |
| `Walks.KeysStopRepeating...` | It left out the connection from before the move | That one must get from each node exactly its present and its former keys. It can't also stop repeating: see [W3a](W3a-a-walk-missed-keys.md). |
| `Owner.AnAnswerFromBefore...` | It gave the map 200 ms | The owner itself must serve a later epoch before the answer, and repeat the read once for each. It passes in 30 of 30 seeds; demanding exactly one repeat failed in 5, which had two epochs. |

**Cost.** About 1 s of tests.
