# Keeping a node's peers few

Area: control. Kind: decision. State: current.

## The problem

A new cluster gives each node about 5 peers, and that was the only count ever taken. On 155 real machines some slots stayed slow
after faults, and we guessed that peers had multiplied ([scaling](scaling.md)). They had. Shares were exact, so a node that
returned or joined took one shard each from many others, and each brought its own merger and backups. We have not shown that
this caused the slow slots.

`tercet_fleet --nodes-per-machine 2`, with 16 shards for each owner, cuts the power of 11 machines one by one and of a twentieth
at once, and then replaces half as many nodes as there are. Peers of a node, mean and most, from 4.8 and 6:

| Nodes | Before: after the faults | and the replacements | Now: after the faults | and the replacements |
|---|---|---|---|---|
| 40 | 15.9, 32 | 21.4, 30 | 6.8, 17 | 8.6, 15 |
| 80 | 16.3, 45 | 30.6, 44 | 5.2, 9 | 8.8, 17 |
| 160 | 16.0, 55 | 36.3, 60 | 5.5, 11 | 8.2, 16 |

The counts below are from before copies were [spread](spread.md), which adds up to four peers on purpose, and before [eight standbys](standbys.md), which add six more and ended trades.

## Options

| Option | |
|---|---|
| Keep each shard's first placement as its home | Only reasoned. It needs a record in etcd, and does nothing for nodes that are added or removed |
| Keep ranges contiguous | Only reasoned. One new backup shifts every boundary, which copies files that need not move |
| Move fixed bundles of shards | Only reasoned. Eight bundles a node bound its peers at about 40, and make shares uneven by an eighth |
| A band around the fair share, and the move that adds the fewest peers | Chosen. It keeps no state, so it survives a change of leader, and a replacement fits in as a returning node does |

A tie between two nodes costs 1 for its first shard, a half for its second, and so on. So even a part of a batch gains by
moving to the rest. Owners and standbys are cheap to move, so they also **gather**: they take or trade any shard that lowers
that cost and keeps them even. Holders do not, except back to a node that was dropped while it was down. When the
best move must wait for its [turn](pace.md), the node waits: the second best would cost a peer for good.

## Numbers

Placement alone, as in `tests/control/locality_test.cc`: 320 nodes, 2,048 shards, 640 events, one seed. Mean and most peers,
changes of a shard for each event, and shards copied against what the nodes that came and went held.

| Events | Exact shares: peers | changes | copies | Chosen: peers | changes | copies |
|---|---|---|---|---|---|---|
| A node is briefly away | 21.5, 50 | 31 | none | 4.8, 6 | 32 | none |
| It is away until its files have moved | 33.6, 59 | 68 | 1.01 | 5.3, 8 | 96 | 1.01 |
| It is lost, and a new one joins | 44.0, 74 | 68 | 1.02 | 7.6, 22 | 124 | 1.00 |
| Nodes leave and join in fives | 42.2, 72 | 35 | 1.05 | 7.8, 19 | 64 | 1.05 |

So the price is up to 80% more changes, nearly all of owners and standbys, and shares from 0.86 to 1.11 of the mean where a node
has more than ten shards. Growing node by node from 10 to 150 copies 10% more files than exact shares do.

The parts, at 80 nodes and 512 shards, each changed alone at the time that it was tried:

| Change | Events | Mean peers without, with | |
|---|---|---|---|
| Gathering | Brief absences | 10.3, 4.8 | Kept. Without it a node stops at the edge of its band, and leaves scraps behind |
| Trades | Leaving and joining | 7.9, 7.0 | Kept. Nodes with equal shares can't pass a shard on |
| A band of 20% below, not 10% | Growth | 7.9, 7.1 | Dropped: a new node stopped at 81% of its share, and copies were 1.16 against 1.12 |
| A band of 5% above, not 10% | Leaving and joining | 7.3, 8.8 | Dropped |
| A square root for the cost of a tie | Leaving and joining | 7.3, 7.5 | No difference |

Up to 8 nodes of a role keep exact shares and do not gather. So a cluster of 20 nodes has more peers, about 11, than any larger one.

## What went wrong

- Taking first from every node above its band looked like the fewest moves. It is also one shard from each.
- A node that was only relieved counted as still having the files, and got shards "back" that it had deleted. Without that,
  copies after long absences fell from 1.14 to 1.02.
- With 200 nodes returning to 4,000, a round that only waited took 80 ms, ten times a second. A round now weighs at most 250,000
  moves, and none for a node that is waiting.
