# The independent check of one standby and far streams

Area: testing. Kind: check. State: of its time.

Most of the work on width is off in a small cluster on loopback, where earlier records were made. So a model that had written none of it recorded a wide cluster under faults, with the recorder and checker of [the check of 0.6.0](check-of-0.6.0.md).

**Ten runs had 30 million requests and 170 faults. None lost a write or gave a wrong answer.** One met the known bug [REC2](bugs/REC2-a-wiped-disk-and-one-restart-stop-shards.md), and one was overloaded. No new bug was found.

## The rig

Nine write nodes, three merge nodes and six backups ran as real processes in three zones, with 64 shards, three controllers and four gateways. Each packet between them took 1 ms more.
Six pipelines sent 8,000 to 15,000 commands a second, beside writers, transactions, scans and readers in all three modes. The new rules were on: 86% of flushes were far beats, and each run had over 25,000 unhurried reads. Some beats were long.

Faults were aimed by the shard map. They killed, froze, cut off or wiped an owner, its standby, its voting backup, two of those together or up to 1.2 s apart, or a zone. An heir was hit within 0.2 s of its proposal being seen.

| Run | Commit | Besides | Million requests | Faults | Verdict |
|---|---|---|---|---|---|
| 1 | 6445dff5 | | 2.1 | 6 | `-OVERLOADED` outlasted the faults |
| 2 | 6445dff5 | Upgrade from 0.6.0, archive, feed | 4.7 | 3 | Held |
| 3 | ce0ed4f9 | | 1.9 | 11 | REC2 |
| 4 | ce0ed4f9 | Partial partitions, slow syncs, an old image, resizing | 2.5 | 33 | Held |
| 5, 6 | ce0ed4f9, cdfcf69d | Default sizes and more large values, so that heirs have log to fetch | 4.4 | 25 | Held |
| 7, 9 | cdfcf69d, ac969854 | Upgrade from 0.6.0 | 6.2 | 11 | Held |
| 8 | ac969854 | Disks that lose unsynced writes, power cuts, partial partitions, old images, archive, feed, a second site | 6.4 | 74 | Held |
| 10 | 8046864e | Upgrade from 0.6.0 | 1.9 | 7 | Held |

## What it showed

- **REC2 can now stop all of an owner's shards.** An owner was wiped, and another write node was killed 70 ms later. Seven shards, an owner's whole share, waited for a plain salvage, which lost nothing. By reasoning the second was its standby. Fewer pairs of nodes can meet the bug now, and each stops more.
- **Losing an heir costs a second failover.** The pipelines' longest wait in such a round was 0.2 to 1.9 s, against 0.1 to 1.5 s for an owner alone. In one round it was 2.8 s, and 5.2 s some seconds after both had returned. We blame the busy machine, and did not prove it.
- **The archive** was 1.3 s behind in the median of run 8's healthy moments, and 2.6 s at most. It had no hole. In run 2, status three times gave a lag of 29 to 131 s for a second or so, which was the archive's whole age. That was not traced.
- **The upgrade** gathered about 50 pairs of owner and standby into 11. In run 10 no pipeline got an error, and the only writes refused were the quarantined ones of clients that hang up. Runs 2, 7 and 9 shared their cores with another run, and refused many as overloaded.
- **After a power cut,** gateways said of two absent owners `can't find the host ''`, until 3 s after the later one had returned. A new leader publishes no address for a node that it has not heard. The refusal is right, and its words mislead.

Runs 1 and 2 overloaded their eight cores, on a machine whose load was 120. Release 0.6.0 was as slow there, with waits of seconds before any fault. Later runs had a third less load or more. From run 4 on, the rig salvaged after 12 s and not 30.

## What was not covered

- TLS, wrong wall clocks, full or failing disks, damage, direct clients, stock libraries, and going back to 0.6.0.
- Faults while old and new processes were mixed. They came only after `tercet upgrade`.
- Logs of hundreds of megabytes, thin links, and more than nine owners. We did not confirm that an heir was still fetching when it was hit.
- Short stalls could not be told from the machine's own, so this says little of speed.
- The checker missed two of the faults that we planted in run 8's record. One was a local read that goes back by 100 ms, which it caught in run 10's. The other was a pipeline's `SET` that is refused but applied, since most are overwritten before any read. The pipelines' counters do show each such write.
