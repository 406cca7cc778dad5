# R23. On starved cores, running nodes are found down again and again

**Found by** a model reading the project's records, and then shown on real processes. **Still open.**

**How it shows.** Three write nodes, two merge nodes, two backups, etcd, a controller and the load, 3,000 writes/s for 100 s, shared two cores with busy loops. One backup was emptied and started again meanwhile.
Each row is one run, the first on a slightly earlier commit. No answer was wrong in any. With 40 loops the load never got past writing its first values.
Three runs also named a node `wrong-address` for a while, though its address was right.

| Busy loops | Times that a node was found down | Service |
|---|---|---|
| 24 | 1 | No error but `-MOVED`, and a worst pause of 1.1 s |
| 64 | 236 | Nearly none: 7,000 proposals in 200 s, and no shard served at the end |
| 160 | 285 | The same |
| 40, on a machine that was busy otherwise too | 61 | No shard served. Healthy 9 s after the loops ended |
| 64, likewise | 88 | No shard served. Healthy 10 s after the loops ended |
| 63, likewise, with `suspect_after` at 2 s | 2 | All shards counted as serving, but only a fifth of the writes were taken. Healthy 6 s after the loops ended |

**Cause.** Event loops ran up to 800 ms late, and a node is down after 600 ms of silence, however often that has proved wrong. We did not trace the rest, but it seems to feed itself: each fall moves all the node's shards,
and opening them keeps the next owner's loop busy for long enough to fall in turn. Write nodes went down and up about once a second.

**Why it is not fixed.** No fix was tried. The leader could wait longer for a node that has lately come back as the same process. That changes the detector, on which every failover rests, and slows the failover of a node that
flaps and then dies. Until then, give nodes their cores, or raise `suspect_after`.

**Test.** `KnownInAWard.EveryNodeIsShortOfCpu` is expected to fail: it finds nine running nodes down 60 times in 30 s. It shows the false alarms only, since work takes no time in the simulator.
