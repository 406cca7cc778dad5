# The owners' lease

Area: control. Kind: decision. State: current.

**The problem.** `salvage --accept-loss` could give a shard to new nodes while the old owner ran on beyond a cut, and that owner acknowledged writes that were then
set aside ([O1](bugs/O1-old-nodes-outranked-a-salvage.md)). We had proved that nothing could fix it. The proof was sound, and rested on our own promise that writes go on without
controllers for ever. That promise now says 15 minutes. [The manual](details/lease.md) has the rules.

## Who renews

| Option | Why, or why not |
|---|---|
| Only the leader | An outage of etcd would stop the store after 16 minutes. |
| Any controller | One that is cut off with the old nodes renews them for ever. `NO_MAJORITY` in the model. |
| Only a majority | A cluster with one controller left, and a sound etcd, would stop. |
| The leader alone, or a majority | Chosen. The price is that the salvage must ask a majority too, since the leader can be the one that is alone. `NO_CONFERENCE`. |

The majority is of the node's own `--control`, and the leader stores each write node's list. A list for the whole cluster would have needed a protocol for changing it, which silent nodes take no part in.

Followers vote whether or not they have etcd. Otherwise a node that has lost only the leader, and rightly keeps its duties, would stop after 16 minutes.

## Why waiting is not enough

The first sketch only waited. But the old owner can come back after the salvage, reach two controllers that have no etcd, and get a fresh lease for its old epoch. So a renewal
must say what it does not cover, and controllers must store that. These marks are also what narrows O28.

| When to store the marks | Why, or why not |
|---|---|
| At the start of the wait | An order that is interrupted would leave marks with no salvage, and a later leader can't tell those from a salvage that etcd has forgotten. The owner's return in those 17 minutes is the best outcome, and must stay cheap. |
| At the end, and then count again | Chosen. A controller stores the marks and tells of its votes in one step, so no vote falls between. `NO_MARK_BEFORE_COUNT`. |

For the same reason, nothing revokes a lease that a majority still renews. The command says that the node runs, and the operator mends the link or switches it off.

## Whom to wait for

Every silent write node, and not only the shard's last known owner: etcd may have forgotten later epochs. Two shortcuts were dropped.

- *One silent node can't commit alone.* True of the active epoch, but we could not show it for a forgotten proposal on two machines.
- *A closed port, or a new process under the old name, shows that the old one has ended.* A firewall that rejects gives the first. A scheduler that replaces an unreachable
  container gives the second, even at the same host name and address. Only the same address on the same boot counts.

## Numbers

The lease is 16 minutes and the wait 17. Clocks that are each 2% off use 39 s of the difference, and a deposed leader 20 s. Neither is a setting: a controller that waits less than
a node holds is unsafe, and lowering a shared value would itself need a wait. The simulator runs 17 idle minutes in about a second.

An owner reads two clocks for each record that it commits, and for each acknowledgement that confirms reads. That was not measured. Admission reads a flag, which is set 5 s early so that
the last writes get a certain answer.

The model has 913,066 states, and each of ten variants fails. All eleven searches take 18 s. A first version also had answers in flight, and found no end in 4 minutes and 2.7 GB.
A lease counts from the request, so a late answer gives no more than a prompt one, and they were taken out.

## A wall clock that jumps

The lease first went by the larger of its two ages alone, so one wrong wall clock stopped an owner that had no controller ([E1](bugs/E1-a-wrong-wall-clock-ended-the-lease.md)).
A node can't tell that jump from a pause in which its boot clock stood still. Other machines can, and the cluster's clock already asks them.

| Option | Why, or why not |
|---|---|
| Only the boot clock | A virtual machine that is frozen, salvaged and woken would serve on. |
| Any one machine that saw no time pass | Two machines that were paused together have their wall clocks set one after the other, and each would clear the other. |
| The cluster's shown time | It moves only when most machines are heard, so it stands still for a paused minority beyond a cut. |
| **What the wall clock has gained on half of all listed machines does not count** | Chosen. One that is not heard is taken to have jumped too. The jump counts again if most others follow. |

A first version kept a running sum of the gains. It lost count when a clock went back and forth between two polls, so the gain is now taken from the renewal.
A jump of most wall clocks at once still ends the lease early. No message can tell it from a pause of those machines, and stopping costs only time.

## What went wrong

- **The gate was lost with etcd.** A cluster that is rebuilt from blank nodes starts at the oldest version, so the very case of O1 skipped the wait. The model has no versions;
  `Lease.ALeaderThatKnowsNothing...` found it. A keepsake now shows that the cluster has leases.
- **A node that had just been removed came back for good**, from a list that was a second old. Recalled nodes are now placeholders, which the leader forgets by itself.
- **Only the leader knew which processes had ended.** If it restarted after the nodes, the next one waited 17 minutes for them. Each node's record now lists them.
- **A copy of a cluster would have marked the original.** Its etcd lists the original's controllers, so a trial salvage there would have stopped the original's shards. Found by reading. The leader now
  speaks only to controllers that its own reporting nodes name.
