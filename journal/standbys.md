# Eight standbys for each owner

Area: control. Kind: decision. State: superseded.

An owner now has [one standby](one-standby.md). Standbys are spread only among up to four write nodes, and until `tercet upgrade`.

## The problem

An owner's shards had two standbys, so each heir gained 50% in a cluster of any size. A cluster at two thirds of its capacity could not carry one loss, and the balancer then moved most of those shards again.

## The choice

| Standbys | An heir gains | Peers in the log |
|---|---|---|
| 2 | 50% | 2 |
| 8, or all in other zones (chosen) | 12.5%, which is about the balancer's band; 17% with nine write nodes in three zones | 8 |
| All write nodes | Next to nothing | They grow with the cluster. Only reasoned |

More pairs of machines can now stop a shard together, as with [files](spread.md), and zones answer that. An earlier trial with six standbys cost write nodes 0 to 8% more CPU, in smaller batches. That was not measured again.

There are two thresholds. A standby is given shards up to an eighth, and relieved only a quarter above that. With one, an owner that gives a shard away could cost another shard an epoch.

**The first layout** could have taken the eight nodes opposite on the ring. By arithmetic a lost zone would then double the load of half of the survivors. So the other zones take turns, and within each the nodes nearest to the owner's rank. Owners then back each other, and eight standbys are eight peers and not sixteen.

## What each change gains

Placement alone, in `tests/control/standbys_test.cc`: 1,024 shards in three zones, and six kills, after each of which the node returns or is replaced. The figures are the shards that change owner again after the failover.

| | 9 write nodes | 18 | 63 | A lost zone, of 18 | of 63 |
|---|---|---|---|---|---|
| The dead node had about | 114 | 57 | 16 | 341 | 341 |
| Two standbys | 58 to 97 | 45 to 100 | 15 to 35 | 342 | 249 |
| Eight | Up to 64 | 68 to 112 | Not noted | 365 | 396 |
| And no trades, and gathering only for half a peer | 29 to 69 | 0 to 18 | 3 to 7 | 20 or fewer | 20 or fewer |
| And owners kept out of their backups' zones | 29 to 50 | 0 to 8 | 3 to 8 | 20 or fewer | 20 or fewer |

**We had guessed that eight standbys alone would leave few moves.** They left as many as before. The heirs were within their band, but [gathering](locality.md) traded their new shards away to shed peers, for gains as small as a hundredth of one.
Now an owner gathers only if that gains half a peer and evens the load, which is still enough for a node that returns to get its last shards back. It may end a few shards short, within its band.

Nine nodes keep more moves, since the eight survivors get exact shares, and two of them share the dead one's zone and inherit nothing.

With the third row's code, the worst heir of nine nodes rose to 32% after three replacements. A new owner took shards whose backups lay in its own zone. Only one backup can vote then, and only one zone is left for the standby. The fourth row keeps it at 25% or less.

| Peers of a node, mean and most, at 160 nodes | New | After long absences | After replacements | After growth |
|---|---|---|---|---|
| Two standbys, with trades | 8.5, 10 | 8.9, 14 | 8.5, 15 | 8.5, 21 |
| Now | 10.9, 14 | 10.7, 16 | 10.5, 18 | 11.9, 24 |

`benchmarks/tails.py --meters 300000 --rate 100000 --threads 2 --hold 10 ... kill`, once each on a busy machine, gave these counts. Times are still owed from a quiet one.

| | The busiest heir gains | Shards that change owner | Epochs |
|---|---|---|---|
| Release 0.5.0 | 50% | 199 | 320 |
| Now | 17% | 142 | 255 |

## Existing clusters

Spreading two standbys to eight takes 590 to 900 changes of 1,024 shards. The [pace](pace.md) would make those within about four seconds, and each copies a log. So standbys change for balance only while under one shard in 128 is changing. The rule keeps no state, so it outlasts a change of leader.

Moves still end. No move of a standby makes the excess over the shares less even, a move that spreads them makes it more so, and the others lower what they lowered before.

## What else went wrong

- The share first counted nodes. With five write nodes, each owner then needed all four others, and a node at an eighth of its capacity kept 53 votes where 7 were due. It now counts capacity.
- `NarrowLink.KeepsItsLeaderAndMovesNothingWhileTheMapSpreads` failed over in 1.15 s, against 0.67 and a limit of 1. All owners were waiting in one queue for news that they need not act on, and the last of 24 heirs stood further back than the last of 6. An owner now comes first only for a change of epoch, and it takes 0.16 s.

## Seen to fail

With the earlier placement, every case of `Fleets/Standbys` failed but the three that have no zone to lose.

## A second look

A model that did not write it tried the following.

**A rolling upgrade,** with nine write nodes, 1,024 shards and 10,000 writes a second, once on a busy machine. The first new leader kept the cluster unhealthy for 37 s, with 592 epochs. A leader of 0.5.0 then undid it all in 2 s, with 727, and the next new one took 36 s again.
No answer was wrong. Now the spreading waits for `tercet upgrade`, after which no old controller can lead. `test_standbys_are_spread_only_by_tercet_upgrade` failed without that.

**Placement alone,** in 43 fleets of 2 to 60 write nodes, with 16 to 4,096 shards and zones as uneven as 12, 1 and 1. Each lost a zone and single nodes, and always came to rest. But a zone that returned stayed at the low end of its band, which a loosened test had hidden.
So an owner that has fallen below its band now gathers for any gain until it has its share.

| Fewest and most shards of an owner, after a zone's return | 9 write nodes | 12 | 15 | 20 |
|---|---|---|---|---|
| Release 0.5.0 | 113, 117 | 82, 90 | 66, 73 | 49, 53 |
| Gathering only for half a peer | 102, 120 | 77, 90 | 62, 75 | 47, 57 |
| And for any gain while filling | 107, 120 | 79, 90 | 63, 74 | 50, 52 |

The rest of the gap is probably what trades closed.

**An heir can still gain over a quarter** where zones are uneven: up to 40% with 4, 3 and 3 write nodes, and all of an owner's shards with 12, 1 and 1. A standby may not displace the voting backup, so a shard often has only one zone for it. Release 0.5.0 had 55% and the same.

**The tests that had been loosened.**

| Test | Now |
|---|---|
| Bounds on peers | The old numbers. Only a write node's six further standbys are left out of the count |
| `ALostZoneLeaves*` | As it was. It failed without the rule for filling |
| `ShortAbsencesLeaveNoTrace` | All peers but those among write nodes are exactly as before. In all there are no more, and the most rises by one at most |
| `AMapThatKeepsChanging*` | Eight standbys name more nodes in each failover, so it can't stay. 0.5.0 sent 13,289 updates under a limit of 14,000, and eight standbys 15,648. News of readers now waits for the round, which makes it 14,905, under a limit of 15,500 |
