# Deciding that a node is down

Area: control. Kind: decision. State: current.

## The problem

Writes must resume within 250 ms of a killed owner and 1 s of a frozen one. A node that only the controller can't hear
must be left alone, and the leader must stay under half a core at 4,000 nodes. A wrong verdict costs one epoch change and
never a wrong answer.

## Options

| Option | Outcome |
|---|---|
| Heartbeats between the leader and every node | Not built. At ten a second that is 80,000 messages a second, reasoned to use most of the half core |
| Neighbours' suspicions alone | Not built. One broken link makes two nodes accuse each other, and nothing says which is right |
| Reports twice a second, and a probe when a link resets or a neighbour accuses | Chosen |

A failed probe and an accusation together mean down. An accusation that outlasts answered probes means a broken link, and
placement avoids the pair. For broken links we first meant to forget the pair after a timeout that doubles, but every
expiry would try the link again with live writes. Instead a node goes on watching a peer that it suspects after they have
stopped sharing shards, so the leader learns when the link works.

## Figures

From `tests/control`: the simulator, with an etcd that answers in 2 to 4 ms, and nodes that open an epoch at once. So they
are the control plane's part alone. The 4,000 nodes are told of deaths and exchange no heartbeats.

| Event | Until the new epochs serve |
|---|---|
| Owner killed; frozen; cut off from its peers only (6 to 9 nodes) | under 50 ms; 800 ms; 1 s, the tests' limits |
| 4,000 nodes start | 2.7 s |
| One machine of 1,000 killed | 26 ms |
| 50 machines killed | 30 ms; shards that lost two members wait |
| The leader and a machine killed together | 3.9 s |

With `perf` on about 37 simulated seconds at 4,000 nodes, handling reports took 3.7 s of CPU and the leader's tick 3.3 s:
0.19 of a core. That leaves out system calls and the peer layer's own tick, and has not been measured on real sockets. A
status document of that size takes about 100 ms, down from an estimated 140 ms before its fields were appended directly,
so it is kept for 400 ms.

## What went wrong

- **Owners queued behind bystanders.** After the loss of 50 machines, 16 shards had not failed over at 250 ms. We first
  suspected the probes. The cause was the map: all involved nodes shared one 2 MiB budget for immediate sends, and the
  rest waited for the paced round. Owners now go first, with a budget of their own.
- **A twin never heard its refusal.** Of two processes with one name the peer layer keeps one link, so the reply had no
  way back. The leader now dials the twin's address.
- **A map could go backward after etcd did.** A node was sent the map before its own epochs had been read. It now gets
  none until they are in.

## Why a standby's death costs more than 50 ms

In three trials at 240,000 writes/s, on a busy machine, each surviving shard's pause was set beside its owner before and after.
Shards that stayed paused for 29 to 158 ms, the most on the node that took over. Shards that moved paused for 127 to 220 ms.
They moved because a dead owner's shards all go to their one standby, and the balancer then evens that out at once, while that
node replays.

Tried so far: keeping a replay out of the memory of live writes, and indexing it as it goes ([write path](write-path.md)).
Moves are now held back until the replay ends, and an owner has two standbys ([pace](pace.md)).
