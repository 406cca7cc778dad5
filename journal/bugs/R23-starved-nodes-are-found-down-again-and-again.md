# R23. On starved cores, running nodes are found down again and again

Area: control. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown on real processes. **Fixed.**

**How it showed.** Three write nodes, two merge nodes, two backups, etcd, a controller and the load, 3,000 writes/s for 100 s, shared two cores with busy loops. One backup was emptied and started again meanwhile.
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

**Cause.** Event loops ran up to 800 ms late, and a node was down after 600 ms of silence, however often that had proved wrong. Each fall moves all the node's shards,
and opening them keeps the next owner's loop busy for long enough to fall in turn.

**Fix.** A node reports the two longest stalls of its loop in the last 10 s. It is down only after a silence of four times its second-longest, or four times the longest of the median node, and at most 5 s later than usual.
One freeze earns nothing, so a node that is frozen twice in a row fails over as fast the second time. A killed process is still down at once, since its machine turns two probes away.

| Attempt | Falls of nine starved nodes in 30 simulated seconds |
|---|---|
| Before | 60 |
| One probe with a longer timeout | 15. A link that is silent for a second is given up, which failed the probe |
| Short probes, repeated until the time is up | 3 |

We did not build a thread that answers probes for a late loop. Starved cores starve that thread too, and a loop that hangs would then need a second timeout. We also passed over doubling the patience after each false alarm, since
the leader can't tell one from a healed partition, and the node's own stalls can.

**What remains.** The first stalls of a sudden starvation come with no warning, so a few nodes may fall once. A node that freezes or is cut off while most are stalling fails over up to 5 s later. The table above was not measured again on real processes.

**Tests.** `ShortOfCpu.*`, and the sweep's fault `slow-cpu`.
