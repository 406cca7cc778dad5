# V12. With a thousand shards, hand-offs came minutes late

Area: speed. Kind: bug. State: fixed.

**Found by** a model that compared the manual with that of 0.3.0.

**How it showed.** With default settings, a write node of 1,024 shards took eight minutes to hand all over, where `hand_off_after` says 30 s. Deleted space came back twice as late.

**Cause.** To save the holders' CPU, age alone handed over only 64 shards in each period.

**Fix.** The cap is gone. More than 64 waiting tops start early instead, evenly spaced so that the last is in time. Dropping the cap alone would have sent all that began together in one wave.
The spacing goes by the line's length when its last top joined. By its present length it would slow down as the line shrinks.

**Test.** `KeptRoomOfManyShards.AllHandOverWithinTheirTime` and `Top.ManyShardsThatBeganTogetherHandOverEvenlyAndInTime`. `test_thousands_of_shards` has its 5 s back.

**Cost.** A lightly loaded node of 1,024 shards makes up to 38 hand-offs a second, and not 2. Each costs a holder [about 1.5 ms](../small-hand-offs.md). The benchmarks were not run again.
