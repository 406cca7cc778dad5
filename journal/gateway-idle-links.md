# Idle links rest, and the slot table comes in steps

Area: gateway. Kind: decision. State: current.

## The problem

A cluster has gateways times threads times owners links. Each woke its node ten times a second for its own timer, and once more for a hail. And while a request waited for the cluster, its thread fetched the whole slot table up to every 20 ms.

## Idle links

A node now has one timer for all links. A link that has carried nothing for 3 s hails every 8 s.

In a local trial with eight write nodes, 23 more idle gateways of four threads cost each owner 0.50% of a core and 208 wake-ups a second before, and 0.11% and 27 after. That is one run, of both changes together.

| Option | Why not |
|---|---|
| Close idle links | The next request would wait for a handshake, and a node could not call the roll of gateways after a crash |
| Hail once a minute | A write is dated by its node's latest time, in case its reply is lost. Receipts are kept for 30 s, and tunnels close after as long a silence |

A gateway still asks one node for the slot table each second. If that node is silent it asks all of them, so it notices an outage as soon as before. A single link that dies silently while it rests is found by its next request, which then waits about a second.

## Steps

| Option | Outcome |
|---|---|
| Steps between versions of the map | Each node numbers its own copy |
| A history of tables by their digests | A gateway asks nodes in turn, and in a storm few of them have had the very same table |
| A hash for each page of shards | A failover's shards lie on nearly every page |
| **A node remembers which of its own editions it last told each link** | Chosen |

A gateway merges tables shard by shard anyway, so a step is merged in the same way. The list of nodes goes only if its digest differs. A step omits what the node told before, though the gateway may have passed that over as stale. So the gateway hashes the result, and asks for a whole table once it has differed from the nodes' for half a second.

**A wrong guess:** that steps would shrink a failover's traffic in a small cluster. With four write nodes, a kill changes most shards, and the steps had 92% of the whole tables' bytes. They pay where a change touches a small part of the map. That was not measured on many nodes.

## What a review found

A step is laid over the gateway's own table, so it hides that its node is behind. That made two faults, neither of which could give a wrong answer.

- A lagging node's list of nodes replaced a newer one, and the gateway forgot an owner until its next fetch. Now a step that does not lead to its node's digest only adds nodes.
- Any whole table ended the asking for whole tables, even one that was passed over. After etcd went back in time, steps and whole tables could alternate so that the owner, whose word alone counts, sent only steps. Now whole tables come until one is taken.

In a local trial, links rested for 5 s and then a write node was frozen. The next pipeline took 0.64 s, against 0.58 s through a gateway of 0.5.0. With nodes of 0.5.0 it took 0.64 s too. Each is one run, and every count was right.
