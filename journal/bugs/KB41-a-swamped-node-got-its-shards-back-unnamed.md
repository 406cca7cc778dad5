# KB41: A swamped node got its shards back before it was named

Area: control. Kind: bug. State: fixed in part.

**Found by** `NearTheLimit.ANodeWhoseCpuIsFarSlowerIsRelieved`, which had failed at 2 of 36 other seeds, and began to fail at its own.

**How it showed.** A write node's CPU became 300 times slower. It was relieved after 8.7 s, where the test allows 8.

**Cause.** A trace of each judgement showed this. The loop was so late that the node was found down after 2.2 s, and lost its shards. It was back at once, and its late loop stood out for 1.1 s, where 1.2 s are needed. With no shards it then became prompt, got them back, and the evidence had to be gathered again.

**Wrong guesses.** [An earlier page](../headroom.md) blames a burst of served requests, which did not occur at this seed. We then supposed that a late loop has few beats, and so few readings. Counting a reading once for each beat's worth of CPU time changed nothing in 14 seeds: the beats were only 0.5 to 0.7 s apart.

**Fix.** A write node that has just come back from an outage is named as soon as its loop stands out, as one with a choked link already was. The wait is there to tell one slow node from a spell that all have, and the outage has taken that time. The excuses for load and overload still apply.

**Test.** The same, unchanged.

**What is left.** The other tests of this id, `RaggedStop.*`, `BusyHeir.*` and `ThinLink.*`, also fail at a few other seeds. We have not looked at those.
