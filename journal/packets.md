# What packets cost in the rollout mix

Area: speed. Kind: decision. State: current.

**Problem.** Reads, scans and lookups are a tenth of the mix's requests, and made [about half of its cost](staged-reads.md#reads-in-the-rollout-mix). We guessed that the cause was frames between nodes and their wake-ups,
and that sending them at the beat would cure it.

**Result.** That guess was mostly wrong. Most packets are the clients' own, and in a closed loop each connection already gets under one reply packet in a beat. Six ways of waiting for a beat were tried.
None showed a gain in the closed loop. Some save CPU at a fixed rate, but add 1 to 3 ms. **None was kept, and the goal of 3.8 µs is no nearer.**

## Method

Three write nodes, a merge node and two backups had seven or eight cores of a **busy** virtual machine, with 64 shards, 1 to 5 million keys, and hand-offs after 6 to 15 s. The generator was 24 direct clients, which found no wrong answer.
Runs took 4 or 5 s. CPU and wake-ups are each thread's, from `/proc`. Packets are from `ss -tinp`, by the roles at both ends. System calls are from `perf stat`.

One build cost from 2.96 to 4.98 µs a write in the closed loop, while other work kept the machine's load above 30. So trust the counts, and the pairs that ran side by side.
A starved loop takes longer turns and batches more by itself, so a busy machine probably understates what a beat saves.

## Which part costs what

Each row adds to the one above. These are single runs, one after the other on one cluster, in a closed loop at 0.75 to 1.0 million writes a second. CPU is in nanoseconds a write, and counts are for 1,000 writes.

| Mix | Owners' loops | Backups' loops | Merge node's loop | Packets from clients | To clients | Between nodes | Loops' wake-ups |
|---|---|---|---|---|---|---|---|
| Writes that need no lookup | 1,311 | 464 | 50 | 19 | 9 | 8 | 3.2 |
| `DEL`, late and repeated `IFNEWER` | 1,644 | 463 | 134 | 20 | 10 | 10 | 3.9 |
| 40 reads, on owners | 1,899 | 428 | 218 | 40 | 23 | 17 | 4.2 |
| 2 meter scans, on owners | 2,109 | 445 | 280 | 37 | 20 | 13 | 3.3 |
| 30% of both on backups | 2,284 | 938 | 293 | 52 | 28 | 22 | 4.0 |
| `RANGE` across shards | 2,076 | 846 | 229 | 37 | 25 | 21 | 4.0 |

The last row shows the noise, in which `RANGE` is lost. A second cluster ran at a quieter time, at 1.2 to 1.4 million writes a second:

| Mix | Owners' loops; their kernel part | Backups' loops; their kernel part | Owners' receives; sends; bare ACKs to clients | Backups' receives; sends |
|---|---|---|---|---|
| Writes that need no lookup | 1,454; 466 | 524; 106 | 18; 12; 5 | 1.5; 0.5 |
| With lookups | 1,554; 434 | 458; 86 | 18; 13; 5 | 1.5; 0.5 |
| With reads, 30% on backups, and no scans | 2,131; 724 | 902; 283 | 37; 29; 12 | 9; 10 |

- **Point reads are the largest item.** They add about 1 µs to a write, which is 25 µs for each read. A hot `GET` in a pipeline takes 1. Half of the 25 is in the kernel.
- **Reads on backups are the dearest.** Twelve of them for 1,000 writes double the backups' loops, and relieve the owners of nothing that we could measure.
- **Most of their system calls face clients.** Forty reads add 26 receives and 26 sends, and about 18 of those sends go to clients. A send takes about 11 µs, since on the loopback it also delivers the packet and wakes the client.
- **Wake-ups are not the cause.** The loops' hardly change with the mix. The write nodes' log threads have about 3 more, with or without reads.
- **The rest is flat.** On owners, no class grew by over 25 ns with the reads. Work for writes grew too, such as the memtable's index from 113 to 132 ns, probably because the caches are colder.
- **Lookups** add 100 to 330 ns on owners and 80 to 140 on the merge node, with only two more packets. **A meter scan** takes roughly 100 µs, and adds no packets that we could see.

## What we tried

[One patch](patches/beats-by-environment.patch) switches all of these by environment variables. Pairs ran side by side at a fixed rate.

| Trial, only under a stream | Owners' loops at a fixed rate | Price | Closed loop |
|---|---|---|---|
| Read direct clients that only write once in a beat ([patch](patches/direct-writers-at-the-beat.patch)) | 3 to 7% less in all of six pairs at 300,000/s; 2 to 5% over all roles | The median write took 1.0 to 2.9 ms longer. Reads were unchanged. | 3.85 and 4.05 µs before; 3.88 and 4.15 after |
| Read all clients once in a beat | 4, 14, 11 and 8% less at 400,000/s | The median read took 1.6 to 2.1 ms longer. | 3.34 before; 3.45 after |
| Read only readers once in a beat | Not paired | Read p99 of 9.0 and 9.7 ms at 600,000/s, where the old build's best run had 7.2 | As many packets to clients as before |
| Read all clients every 2 ms | Its pairs were spoilt by other load. | Read p99 from 7.8 to 12.9 ms | Within the noise |
| Rest 2 ms between turns, not 1 | 8% less in two pairs at 400,000/s, against writers at the beat; backups' loops 12% less | The median read took 2.3 ms longer, and a write 3.5. Read p99 was 11.1 ms at best. | 3% fewer packets to clients |
| [Send queries every 2 ms](patches/reads-at-a-beat.patch) | Within the noise; not paired with the old build | The median read on a backup took about 1 ms longer. | Within the noise |

A beat can't thin the closed loop's client packets. Each of the 72 reading connections to owners gets about 190 packets a second, and there are 250 beats. With all clients at the beat, owners sent them 21.2 packets
for 1,000 writes, against 21.0. Frames from backups to owners fell from 3.9 to 2.4, which is too few to matter. Only a beat of 8 ms or more would help, and a p99 of 10 ms forbids that.

The first trial is the only one that costs reads nothing. In alternating runs at 600,000/s, owners' loops took 2,548 to 2,974 ns without it, and 2,328 to 2,644 with it.
It was not kept, because it slows writes and gains nothing at full load. It has no test, and deserves a run on a quiet machine.

## For the next round

These were reasoned from the profiles, and not tried.

| Idea | The most that it could save, for each write |
|---|---|
| Measure through gateways, and over a real network, before more work on packets. There reads share links with writes, and a send does not run the receiver's side. | Unknown |
| Spare the memtable's index its look at the old key. That is about 40% of `EntryIndex::Add`, on three copies. | About 130 ns |
| Avoid the bare ACKs that `recv` sends, which are 4% of the loops. Owners send 12 for 1,000 writes in the closed loop, and 44 at 600,000/s. Linux seems to send one when a read empties a socket that has two small segments unanswered. | About 110 ns |
| Ask one question for all of a backup's shards, as owners do with [the echo](one-echo.md). | About 50 ns |
