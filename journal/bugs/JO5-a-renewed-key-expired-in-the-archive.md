# JO5: A key that was renewed at its deadline expired in the archive

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** A `PERSIST` just at a whole second's deadline replied 1. Of 648 such keys, 8 vanished at the standby and came back, and the export of that second lacked 12.

**Cause.** A write is judged as it enters its batch, and the record that begins a second is put before the batch when that is flushed. So a write could find a key live, and lie behind the second at which readers let it expire. The two also differed by the millisecond that expiry waits.

**Fix.** A write notes the deadlines of the live keys that it read, and no second that passes one begins before its record. Seconds wait for that millisecond too.

**Other ways.** Beginning each second some milliseconds late is a guess at how long a batch waits. Flushing at each such write costs a record for every renewal, and still leaves a gap.

**Cost.** The other writes of that batch count toward the second before.

**Test.** `Archive.NoSecondLacksAKeyThatWasRenewed*`.

**Seen to fail** at a999a71e in a build in which no live key is noted.

## The rest

A second could also have begun before the write: the owner's time fell back by 200 ms, or a new owner's clock was behind the last one's. The renewal then found a key live that the archive already lacked.

**Fix.** Each node notes the latest second that it has seen begun in a shard's log, by any owner. A write that finds a key live whose deadline that second has passed waits until the owner's time has passed it too, and then finds the key expired. After `request_timeout` it is refused.
To expire the key at once would trust a time that may have been ahead. A fall of 5 s or more begins a new chain, and nothing waits for it.

The note of a live key now lasts 2 s, not one. A longer pause is a silence, after which no second begins until there are witnesses. No pause had shown the bug, in 100 tries on each of 20 seeds, so this part has no test.

An heir that had missed the record of that second did not know it, as the simulator then showed. To note the records that it fetches as its tail did not cure that case, and was undone.
So each reply to a seal now carries the second, in a new last field, and the heir takes the latest. Nodes of 0.4.0 send none. `LateRenewal.ByANewOwnerThatHadToFetch*` failed before that.

The noted second was only in memory, and so was lost if every member of the shard restarted. Since 0.6.0 a start notes the seconds that it finds in the log. It sorts them first, since compaction moves old records behind newer ones, and an old second would pass for a step back. `LateRenewalAmongSeven.*` tests the restart.

**Tests.** `LateRenewal.*`. The first two fail if no second is noted, and that of the new owner fails if only owners note it.
