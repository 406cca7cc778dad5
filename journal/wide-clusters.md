# What a wide cluster pays for its beats

Area: speed. Kind: decision. State: current.

## The question

On [96 machines](fleet-of-0.6.0.md) a write took six times its limit in both latency and CPU, and the write nodes used
more CPU at 607,000 writes a second than at 2 million. So the cost followed the packets. One machine can count packets,
but there they cost a tenth as much and take no time, so it can't say which beat is best.

Which links carry the packets, and what do longer beats, rests, and waiting for commits do to latency and CPU on such
machines? The trial has 16 owners and eight gateways, which is half the width, and changes one rule every 12 s under one
steady load.

## The trial

It had 35 virtual machines with 101 cores, and took 28 core-hours: eight write machines of four cores with two nodes each,
six merge nodes, twelve backups, and eight application hosts. The program was c55ce9a6 with
[a patch](patches/beats-by-file.patch) that reads the rules from a file. After a preload of 100 million keys, the rollout
mix ran at 1.07 million writes a second. Each rule had three turns of 12 s, in shuffled order. No request failed, and no
answer was wrong. The machines send their packets through tunnels on their own cores.

| Rule | Cores of all servers | Write p50, ms | A lone write's p50 | Thousand packets a second from owners |
|---|---|---|---|---|
| The default, a beat of 4 ms | 19.4, 19.8, 18.4 | 356, 307, 193 | 46, 37, 36 | 139, 152, 136 |
| The same, and every write counts as a stream's | 19.4, 19.9, 18.4 | 328, 147, 158 | 61, 43, 32 | 134, 146, 144 |
| And each flush waits for the last commit | 19.3, 18.2, 17.6 | 92, 266, 118 | 56, 50, 49 | 136, 138, 131 |
| A beat of 8 ms | 18.9, 19.3, 17.9 | 73, 139, 150 | 41, 36, 37 | 153, 138, 134 |
| And both members race | 18.9, 18.4, 18.9 | 174, 150, 166 | 43, 35, 32 | 145, 142, 146 |
| Or the spare member is called only after 100 ms | 18.2, 19.0, 17.5 | 73, 356, 123 | 41, 47, 37 | 152, 130, 133 |
| Or late frames go every 64 ms | 19.1, 17.9, 18.1 | 162, 328, 105 | 38, 47, 34 | 145, 137, 142 |
| Or every loop rests 2 ms between turns | 17.2, 17.2, 16.5 | 223, 254, 152 | 55, 45, 38 | 120, 121, 119 |
| A beat of 12 ms | 17.4, 18.5, 17.8 | 74, 209, 123 | 38, 46, 39 | 145, 138, 132 |
| A beat of 16 ms | 18.1, 19.0, 17.4 | 231, 231, 128 | 45, 47, 36 | 125, 131, 136 |
| And every loop rests 4 ms | 14.8, 15.1, 14.3 | 115, 178, 137 | 53, 60, 50 | 88, 86, 86 |
| A beat of 24 ms | 19.0, 17.8, 16.5 | 88, 168, 89 | 47, 48, 37 | 133, 131, 130 |

**Our guess was wrong: the beat does not govern the packets.** A beat six times as long saved a twelfth of them. Only rests
did much, since they hold back everything.

**The latencies say little about the rules.** They follow the CPU that the hypervisor withheld, which was half of one write
machine's for most of the run. That machine kept shards throughout, which [the judge](weak-machines.md) should have ended.

## What makes the packets

We removed that machine, and left kinds of request out of 935,000 writes a second. Each cell is one turn of 10 s, or two.
Other machines turned weak in the later runs, and those are left out but for the first turn with conditional writes.

| Load | Rule | Thousand packets a second: owners; backups; gateways' hosts | Cores: write nodes; backups; gateways |
|---|---|---|---|
| The mix | The default | 136, 124; 37, 40; 115, 96 | 7.6, 8.0; 3.9, 4.1; 3.0, 3.3 |
| | A beat of 16 ms | 126; 37; 87 | 7.6; 4.0; 2.6 |
| | A beat of 8 ms, and rests of 4 | 75; 29; 62 | 6.4; 3.5; 2.3 |
| Its writes alone | The default | 100; 13; 69 | 7.0; 2.6; 2.0 |
| Only `SET` | The default | 99, 92; 14, 12; 66, 70 | 6.0, 6.8; 2.9, 2.6; 2.0, 1.8 |
| | A beat of 16 ms | 59; 11; 42 | 5.5; 2.2; 1.6 |
| | A beat of 8 ms, and rests of 4 | 48; 11; 32 | 4.6; 2.2; 1.4 |

1. **Four reads in a hundred writes** add a third to the owners' packets, triple the backups', and add half to the CPU of
   backups and gateways. Each read, its confirmation and its lookup went at once, whatever the beat.
2. **Replies leave at each acknowledgement.** An owner sent each gateway 500 packets a second at 250 beats. We infer that
   each of its eight standbys' answers sent replies to all gateways.

Rests for all loops would save a quarter of the CPU, and add 15 ms to a lone write. So we went after the two causes: reads
now [ride on the stream's packets](reads-ride-along.md), and nodes [hold a stream's replies](gateway-runs.md) for a moment.
[The one run since](fleet-of-0.6.0.md) was too disturbed to show what that gains on such machines.
