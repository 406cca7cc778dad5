# JO5: A key that was renewed at its deadline expired in the archive

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** A `PERSIST` just at a whole second's deadline replied 1. Of 648 such keys, 8 vanished at the standby and came back, and the export of that second lacked 12.

**Cause.** A write is judged as it enters its batch, and the record that begins a second is put before the batch when that is flushed. So a write could find a key live, and lie behind the second at which readers let it expire. The two also differed by the millisecond that expiry waits.

**Fix.** A write notes the deadlines of the live keys that it read, and no second that passes one begins before its record. Seconds wait for that millisecond too.

**Other ways.** Beginning each second some milliseconds late is a guess at how long a batch waits. Flushing at each such write costs a record for every renewal, and still leaves a gap.

**Cost.** The other writes of that batch count toward the second before. The note lapses after a second, so an owner that is paused just then can still do this, as can a new owner whose clock is further behind the last one's than the move took.

**Test.** `Archive.NoSecondLacksAKeyThatWasRenewed*`.

**The rest is open.** `test_no_archived_second_lacks_a_key_that_was_renewed` shows it with an owner whose time falls back by 200 ms after it has begun the second. Refusing a write that finds a key live behind a begun second should end that, and has not been built.

No pause has shown it. The simulator paused the only write node for 1.3 s, from 0 to 2 ms after a `PERSIST` was sent, 100 ms before the deadline. In 100 tries on each of 20 seeds, the second after the deadline lacked no renewed key.
Perhaps that is because an owner that comes out of a silence begins no second until it has witnesses. A new owner whose clock is behind was not tried.

**Seen to fail** at a999a71e in a build in which no live key is noted.
