# R71. The bound for naming a thin link holds on most seeds only

Area: testing. Kind: bug. State: open.

**Found by** a model reading the project's records. **Narrowed:** the node no longer gets its shards back, but its link is still named late.

**How it shows.** `ThinLink.*` demands that a flooded node is named within 6 s, on eight seeds. We ran 120. Two fail, with the name after 7.9 and 9.6 s. In the first of them the node has no duty after 8 s, and in the second after 11 s.

**Cause.** In both, the queue grows so fast that the node counts as down within 1.2 s, and loses its shards for that reason. Once its queue has drained it is up again, with a prompt link. That looks just like a partition
that has healed, which [must cost no share](R41-a-healed-partition-passes-for-a-slow-link.md). So it gets its shards back, floods a second time, and is named then.

**Fix.** A write node that is back from an outage pads its pings for 4.7 s, and meanwhile gets only the duties that no other node can take (`SlowNodeDetector::Unproven`). If they are late, it is named and loses its whole share.
A node that restarted or was frozen is not tried, nor is any while the write nodes take under 43 KiB/s each.

The padding is at most 64 KiB a beat. We reasoned that more would wait for a new connection's window, and get a sound link named. So a link of over about 4 MB/s passes whatever the load, and is named at its second flood as before.

**Cost.** After a partition under load, a write node gets its shards back 5 s later.

**What is left.** The bound of 6 s. At 50 KiB/s the node is found down after 1.5 s, and is still down at 6 s, since every dial times out behind its queue. The leader then sees what it sees of a partition.
The name comes about 4 s after the node is back. Until then status shows the node as down, or as up with no shards.

**Test.** `LoadedLink.*` shows the fix. `ThinLink.*` keeps its bound and its eight seeds. Seeds 24 and 59 showed the case on the code of the day. A change of any message draws the seeds anew, so one of the eight can meet it by chance: its log then
says `write-1 is down` before it names the link.

`KnownInAWard.ALinkFloodsSoFastThatItPassesForAnOutage` needs no lucky seed, and is expected to fail. It gives the link 50 KiB/s in place of 200. With a quarter or a half of that test's rate, or four times its load, and before the fix, the node
was found down once or twice, and its link was still not named after 12 s. So the case is the rule for a link that is far too thin.
