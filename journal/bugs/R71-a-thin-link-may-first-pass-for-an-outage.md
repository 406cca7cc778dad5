# R71. The bound for naming a thin link holds on most seeds only

**Found by** a model reading the project's records. **Still open.**

**How it shows.** `ThinLink.*` demands that a flooded node is named within 6 s, on eight seeds. We ran 120. Two fail, with the name after 7.9 and 9.6 s. In the first of them the node has no duty after 8 s, and in the second after 11 s.

**Cause.** In both, the queue grows so fast that the node counts as down within 1.2 s, and loses its shards for that reason. Once its queue has drained it is up again, with a prompt link. That looks just like a partition
that has healed, which [must cost no share](R41-a-healed-partition-passes-for-a-slow-link.md). So it gets its shards back, floods a second time, and is named then.

**Why it is not fixed.** To tell the two apart, every node that returns would have to pass the trial with padded pings before it gets a shard, or be held back for seconds. That slows every return, and changes the rule
that R29 and R41 have just settled. The gain would be one spell of slow writes, of about 4 s, in one such fault of sixty.

**Test.** The test keeps its bound and its eight seeds. Seeds 24 and 59 showed the case on the code of the day. A change of any message draws the seeds anew, so one of the eight can meet it by chance: its log then
says `write-1 is down` before it names the link.

`KnownInAWard.ALinkFloodsSoFastThatItPassesForAnOutage` needs no lucky seed, and is expected to fail. It gives the link 50 KiB/s in place of 200. With a quarter or a half of that test's rate, or four times its load, the node
was found down once or twice, and its link was still not named after 12 s. So the case is the rule for a link that is far too thin.
