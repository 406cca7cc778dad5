# One standby for each owner, and heirs that are any nodes

Area: control. Kind: decision. State: current.

## The problem

An owner had [eight standbys](standbys.md), so that each would inherit an eighth of its shards. Each flush then made eight frames and eight acknowledgements.
Those were about 40% of an owner's packets, and they hardly followed the load. But a standby only stores the log, and any new owner can fetch that. So the two jobs can be split.

## What it gains by itself

One machine ran 24 owners, 256 shards and nine gateways in three zones, with 2 ms each way, syncs of 1 ms, and time slowed twelvefold. Both builds knew a stream by its rate, and differed in one line.
Each ran both loads twice, on cores that were up to 99% busy. Counts are for one owner and one second. No answer was wrong.

| Writes a second | Standbys | Sends | Of them to write nodes | Wake-ups | Pipeline's p50; p99 in ms |
|---|---|---|---|---|---|
| 1,500 | Eight | 3,340; 3,322 | 1,782; 1,785 | 3,076; 3,266 | 22.5; 27 |
| | **One, in rings** | **1,794; 1,772** | 415; 415 | 2,095; 2,047 | 21.0; 25 |
| | One, in pairs | 1,800; 1,755 | 399; 390 | 2,026; 2,007 | 21.0; 25 |
| 5,000 | Eight | 4,872; 4,829 | 2,566; 2,559 | 4,041; 4,164 | 22.5; 27 |
| | **One, in rings** | **2,567; 2,557** | 658; 670 | 2,753; 2,642 | 21.0; 25 |
| | One, in pairs (once) | 2,578 | 641 | 2,705 | 21.0; 25 |

A lone write took 12.0 ms in all of them. While gateways still knew a stream by its writes under way, they mostly sent writes alone at these loads.
One standby then took the sends from 4,126 and 4,364 to 2,230 and 2,323, and from 4,820 and 8,412 to 3,385 and 3,648.

**We had hoped that [pairs](patches/standbys-in-pairs.patch) would share packets, and they share none.** A frame leaves at the flush, and its acknowledgement a sync after it arrives. Pairs save only 20 marks a second.
By reasoning they also cost more. A ring closes behind a node that leaves, with one owner's standby changed, and a pair needs two. So a new cluster is laid out in rings over the zones.

## Heirs

| Option | |
|---|---|
| The standby inherits | It gains all 57 shards of one owner in 18. With nine owners, 100 of 114 then move again |
| Any node below its share | A node that had just joined took 102 of 114. One whose few shards are hot would look as empty |
| And each takes a fifth of a share, and beyond that they take turns (chosen) | An heir gains 15 of 114 among nine owners, 9 of 57 among 18, and 1 of 5 among 48 |

The model counts the shards that an owner has taken and is still replaying. That one count caps a kill, a machine with two owners, and a lost zone, where taking turns spreads the shards evenly.
Without it, 56 shards of 1,024 moved again after the loss of a zone. With under four shards for each owner, one shard is over a quarter, and nothing can help that.

Heirs come first from the lost owner's zone, and last from its machine. The standby and the voting backup then stay, so only the heir copies the log. The shard later moves to the heir's own standby, as a move for balance.
Without that preference, 18 owners had 1.18 standbys each after most kills, against 1.06.

**We feared that a lost zone would be slower,** since its shards go to heirs that are dead and not yet found so. It is not. These are real controllers with stand-in nodes and 256 shards, in simulated ms until no shard has its owner there, over three seeds.
"Spread" is this code before `tercet upgrade`, whose eight standbys inherit.

| Write nodes | Killed: spread, one | Frozen: spread, one | Proposals when frozen: spread, one |
|---|---|---|---|
| 9 | 31 to 32, 14 to 32 | 568 to 648, 569 to 647 | 151, 184 |
| 24 | 32 to 34, 32 | 565 to 629, 568 to 626 | 248, 227 |
| 96 | 33 to 35, 33 to 34 | 569 to 631, 570 to 632 | 256, 256 |

Stand-in nodes fetch nothing, so this shows only the controller's part. Choosing costs it more. With 1,000 write nodes, of which a sixth failed, the repairs took 106 to 176 ms of CPU, against 45 to 89.

**Up to four write nodes keep their spread standbys, which inherit.** An heir gains a third or more there, and should not also have to fetch that much.
The same rule serves clusters that are not yet upgraded. So the quotas by zone and capacity went, and the pass that split standbys, but levelling by shards stayed.

## Standbys

The unit is a **batch**: the shards with one owner and one standby. A batch joins larger ones of its owner. A node that stands by for over one and a half owners passes a batch on.
Load is counted in owners, since those are level whatever their shards weigh. The rules keep no state, so they outlast a change of leader.

| Rule | Without it |
|---|---|
| A batch may go to a node that passes its own on | The free node is often in the owner's own zone. Among 48 owners, one node stood by for two after four kills of six, against none |
| Every other ring runs backward | All nodes of a zone stood by for the same other zone, and a join took 76 epochs for 26 shards, against 53. The next rule came with it, and relief had begun at 1.25 owners |
| A standby that takes the zone of the only voting backup is replaced | It stayed, and a second write node took the vote. After a zone's return an owner had up to five standbys, against two |
| A lost standby is replaced outside the voting backup's zone | The vote moved too, and the repair copied 700 MB in place of 350 |
| A batch joins others only as a whole | Shards moved and saved no peer. We hoped that this would shorten a merge node's drain, which took 734 epochs either way |

The fourth rule first applied to drains too. They then took up to 90 epochs for 28 shards, against 61, so it applies only to faults. By reasoning it postpones copying and saves none, since the node that it picks is then relieved at leisure.

We dealt twelve random events each to 300 random fleets: 3 to 30 write nodes, up to four zones, even or not, and one to three copies. Nodes joined, failed, drained, slowed down and lost links. The moves always ended.
In the 135 with five or more owners, three backups and 64 shards, an owner ended with 1.07 standbys, against 5.3 when spread. The fullest stood by for 1.77 owners on average, against 1.80, and there were 10% more moves in all.

The simulator's random clusters had at most four write nodes, so none of its seeds reached this code. `WideFaultRun` and `tercet_sim --wide` have five to seven.
Of over a thousand seeds one failed, 758, and no placement changed in it. Its audit found a deep file on one holder while status counted none. [The audit was wrong](bugs/SEED1-the-audit-read-old-manifests.md).

## Existing clusters

Earlier leaders spread standbys, so gathering waits for `tercet upgrade`. It changes about seven shards in eight, once each, and no owner.
Nine write nodes of release 0.6.0, with 256 shards and 10,000 writes a second, took 220 epochs in 6 s, once on a busy machine. No request failed, and no second's p99 was above those before.

## The price

- **An heir fetches the log.** Until `tercet upgrade`, and among few nodes, it mostly has it.
- **An owner loses a member of all its shards at once.** They go on with the voting backup, and take their [turns](pace.md) within 2 s, all towards one new standby.
- **Shares of standing by are coarse.** A slow node stands by for nobody, and another then for up to two. So does one node where two zones differ by one, or after a zone returns whose files had moved. Its log needs the room.
- **Some owners have two standbys.** With three zones, a shard whose backups are in the owner's zone and one other leaves one zone for the standby. While one node is down, that is so for about half of the owners among nine, and for one among 18.
- **A merge node's drain takes up to 2.9 epochs a shard,** against 2.5, since backups that change zone take standbys with them. A write node's join or drain takes 1.6 to 2.3, as before.
