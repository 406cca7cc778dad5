# How many shards a new cluster gets

Area: speed, control. Kind: decision. State: current.

## The problem

A deployment got 1,024 shards, which suit 250 nodes of one role. Each shard batches its own writes, so at a given rate
more shards mean more and smaller records, hand-offs and files. The number is fixed for good, so too few can't be mended
short of a switch to another cluster.

## What shards cost

These are local trials with `benchmarks/compare.py --pair`, on a machine at a load of 140 to 170. Two clusters ran side by
side, each with a gateway, two write nodes, a merge node and two backups, at 130,000 writes a second of the rollout mix.

| µs a write, three runs of 20 s | 1,024 shards | 256 shards |
|---|---|---|
| All roles | 17.3, 16.7, 17.1 | 15.1, 14.5, 15.0 |
| Write nodes | 8.3, 8.1, 8.2 | 7.2, 7.0, 7.2 |
| Backups | 3.8, 3.5, 3.7 | 3.0, 2.8, 2.9 |
| Disk bytes for each user byte | 3.7, 3.7, 3.7 | 3.2, 3.3, 3.3 |

So 256 saves 13%. Against 256, single pairs had 128 shards save 13% more, and 64 save 19%. **Those two are flattered.** A
node with at most 64 tops hands none over for 27 s, which was nearly the whole run. In a run of 90 s, 128 saved 7%, but
that run fell behind its rate. We have no figure from a quiet machine: the one run that we made there lacked etcd.

## What large shards cost

Larkspur has 40 million meters and 15.5 TB. One of 256 shards then has 156,000 meters and 62 GB, nearly all of it values.
`benchmarks/shard_size.py` ran a shard with that many keys, and one with 1.8 GB of values. Each ran once, at a load of 110.

| Seconds | 39,000 meters, 255 MB | 156,000 meters, 816 MB | Blocks, 0.5 GB | Blocks, 1.8 GB |
|---|---|---|---|---|
| `remove` of its owner | 3.3 | 2.8 | 3.3 | 2.8 |
| The slowest `RANGE` after that | 0.02 | 0.01 | 0.12 | 0.10 |
| `remove` of its merge node, with the check of the copies | 5.6 | 10.6 | 8.5 | 21.6 |
| Filling a blank backup | 1.9 | 3.1 | 2.0 | 4.6 |
| A purge, which merges all of it | 37 | 103 | 14 | 46 |

A move of ownership copies no files, and does not grow. The rest grows with the bytes. By the slope of the last two columns:

| For one shard at Larkspur's size | 1,024 shards | 256 | 128 |
|---|---|---|---|
| Live data | 15.5 GB | 62 GB | 124 GB |
| To move it to another merge node | 2.5 min | 10 min | 20 min |
| To fill a backup with it | 0.5 min | 2 min | 4 min |
| To purge it | 6 min | 25 min | 50 min |
| Room that each holder keeps free, at two shards | 31 GB | 124 GB | 248 GB |
| Shards on each of 32 write nodes | 32 | 8 | 4 |
| What one more shard adds to such a node | 3% | 12% | 25% |

A node has as many bytes to copy with any number of shards, so its whole rebuild takes as long, while it has several shards
for each source. We feared a longer pause for a move and for the listing of tags, and saw neither.

## The choice

256. At 128 a failover would add a quarter to some heirs' loops, and a holder of 2 TB would keep an eighth of its disk
free and have only 14 shards to balance. The rule for other sizes is the smallest power of two that gives each write node
eight shards, and each shard at most 64 GB and about 10,000 writes a second in a surge. The last is a tenth of what one loop
carried on the fleet. Larkspur is at the edge of that rule, so one that expects to grow should choose 1,024.

No shard of 62 GB has been run.

## Clusters with the old default

A cluster that 0.5.0 had created with no `--shards` rolled to this release on its old settings, and kept its 1,024 shards. It
also kept them when etcd and the controller's folder were then emptied. Its archive filled a cluster of 256 shards, and a
standby of 256 followed it and took over in a planned switch. Every key was there.
