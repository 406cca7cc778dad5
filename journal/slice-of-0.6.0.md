# Shards of true size on real machines

Area: storage. Kind: figures. State: current.

## The question

The merge policy's costs at 30 TB come from a model, which was checked only on shards of megabytes. Do shards of true
size, with thousands of files each, cost what the model says over several turnovers? Is their debt flat, and does a wiped
backup catch up without harm to writers? One machine has neither the 120 GB nor separate disks for that.

## The run

It ran once, on commit 4d6dce7a, on 18 virtual machines with 49 cores, and took 33 core-hours. Four write nodes, four merge
nodes and eight backups held 8 shards of 7.3 GB each, which is a 512th of 30 TB at the size of 4,096 shards. One more
machine had the generator and the gateway.

Half of the blocks were overwritten at random, and half were appended with one of three lifetimes. Time ran about 50 times
as fast: 60,000 writes and 109 MB a second, with `hand_off_after=600ms` on the write nodes. So a turnover took ten minutes,
and had a true number of hand-offs. The run had 2,250 s, and its data was steady from second 1,371.

**Bytes and files match the model, debt is flat, and no answer was wrong. The surge had 3 million failed writes, while the
gateway's machine was starved.** Of 5% of the meters, every key was read back from owners and from backups.

| Seconds 1,400 to 1,740, for each user byte | The model | Measured |
|---|---|---|
| Handed over | 0.52 | 0.527 |
| Moved values | 0.20 | 0.198 |
| Merged tables | 0.17 | 0.169 |
| Written to all disks | 4.4 | 4.60: write nodes 1.24, merge nodes 0.91, backups 2.45 |
| Space against the live data: mean; peak | 1.26; 1.29 | **1.30; 1.32,** where the target is under 1.3 |
| Files of a shard | 4,200 | 4,440, with a few of the node's own |

The disks' figure leaves out 0.53 bytes that were deleted before the kernel wrote them. Those are the owners' copies of
hand-offs, and a write node with little memory would write them. The most merge debt in each five minutes was 318, 197, 296,
333, 222, 257, 231 and 162 MiB.

| Event | Outcome |
|---|---|
| A backup is killed and wiped at second 1,920 | It had its 9 GiB again after 65 s. Commits' p99 was 16 to 65 ms meanwhile, with a median of 32, against 23 to 32 before. No read from a backup failed or was wrong |
| A merge node is frozen for 30 s | Commits' p99 was 13 to 32 ms, the owners' debt stayed under 35 MiB, and nothing failed |
| A surge to 200,000 writes a second, for 120 s | For 80 s it held, with a p99 of 120 to 190 ms in the median second, and 48,000 writes that the generator could not send. Then 1.8 million more were not sent, the gateway refused 1.2 million, and 2,983 were uncertain. The longest pause was 13 s |

In those last 40 s the hypervisor withheld 3.5 of the gateway's eight cores, against 1.4 before. The nodes refused nothing,
their commits had a p99 of under 70 ms, and their loops were idler than before. So we infer that the one machine and its
tunnel were the limit, but no run with more gateways has shown that.

The same machine makes the clients' latencies of little use: their p99 went from 50 to 870 ms with its stolen time and no
other change. Hence the owners' own figures above.

## What it does not show

Holders had 11 GB and 9,000 files, and not terabytes and millions. A new cluster has 256 shards, so at 30 TB its shards
would be 16 times these, which only [the model](../benchmarks/merge_model.cc) has run. The archive was off.
