# Placing shards

Area: control. Kind: decision. State: current.

## The problem

Each shard needs an owner, two more votes, a merger and backups, under rules about machines. Each role must stay even
with few moves, and a node's peers must stay few, since log batches are per peer.

## Options

Rendezvous hashing needs no state, but gives each node about as many peers as shards, and can't weigh load or avoid a
broken link. A solver over the whole cluster could move anything at each change. Both were only reasoned about.

We chose three pure functions. `Repair` makes the least change that suits one shard to the nodes' conditions. `Balance`
moves settled shards from the fullest node to the emptiest, and passes each move through the same rules so that `Repair`
won't undo it. `LayOut` places a new cluster.

## The first layout

The first version placed shards one by one, preferring nodes that the owner already used until they reached their quota.
The most peers of any node, at 4,096 shards and a node of each role on every machine:

| Machines | 3 to 50 | 200 | 1,333 |
|---|---|---|---|
| One by one | 5 | 43 | 9 |
| Equal ranges on turned rings (chosen) | 5 | 7 | 5 |

At 200 machines the quota rounds 20.48 up to 21, so we believe the last nodes were filled with scraps from many owners.
Faults and growth had the same weakness: see [locality](locality.md). [Pace](pace.md) is about when a move is made.

## Load

Balancing by count and by load as two passes would have them undo each other. So there is one pass, over weights. The
weights are a snapshot, taken only after 6 s of skew, and a move must gain more than 15% of the mean. In the tests, two
minutes of rates that vary fivefold at random move nothing, and four hot shards on one of two owners take two moves.

That left the busiest of three owners, with two of four hot meters, at 1.22 times the mean where 1.04 was possible. Three
things added up: the slack of 15%, a floor of a tenth under each weight, which hid load on the owner with the fewest shards,
and a trigger of 1.25, which then never fired again. `tests/control/skew_test.cc` has the case, with rates that vary by a fifth.

| | Four hot shards | A lasting skew of 1.2 |
|---|---|---|
| Slack 15%, floor 0.1, 1.25 for 6 s | 1.16 | Left alone |
| Slack 3% for an owner above the mean, floor 0.02, and also 1.12 for 20 s on one and the same owner | 1.04 | Under 1.05 |

Neither then moves a shard in five minutes, and a mild skew that changes owner every 8 s moves none.

We had taken the served rate for demand. On 37 real machines with a load that was even by slot, the leader weighed 7 times in
6 minutes and made 1,521 moves of 256 shards, with four faults and two joins. In a closed loop a fast machine serves more, and a
stalled one serves less and is then given more. A rule on commit latency was only considered: it needs a second threshold and
misses the fast machine. A machine's speed scales all its shards alike, and a hot meter does not. So now only a shard above 2.5
times the median is believed, and the rest count alike. The price is that unevenness below that is left alone. This was tested
with stand-in nodes, and not again on those machines.

## What went wrong

A test applies random conditions to 1,500 random clusters and demands that the moves end. At seed 953 they did not. With
no backups, moving a merger onto its stand-in's machine made the rules pick a new stand-in, which unbalanced the node that
had just been relieved. A move for balance is now refused if it would change any other holder.

With weights, and on clusters eight times as large, the same test found two more after the rules for peers came in. A backup that
voted without being listed counted as a tie of the owner, but did not move with the shard, so two owners traded for ever. And such
a backup was taken for an overused standby. Ties through files and through the log are now counted apart.
