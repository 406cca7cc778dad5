# A control plane that remembered nothing guessed (KN4, KN5, KN6)

Area: control. Kind: bug. State: fixed in part.

**Found by** a model that ran the remains of [O28](O28-a-forgotten-salvage-lost-to-the-old-history.md), [O35](O35-edits-in-etcd-started-shards-empty.md) and [O13](O13-two-members-waived-in-turn.md) on real processes. **Fixed.**

**How it showed.** The cluster stopped, the controllers lost their folders, and etcd was empty, old or edited. Nodes that were out of date started first.
All 100 keys then read old or nil under a healthy status, once after a plain salvage that said it gave nothing up.

**Cause.** A leader took the nodes that it heard, and the list in etcd, for all that there were. We had filed this as undetectable. But the leader can tell that it knows nothing.

**Fix.** One rule: a leader acts only once something other than etcd speaks for the past.

| What counts | Why |
|---|---|
| Its own keepsake, or another controller's | It has the marks of salvages and the list of nodes. |
| Every listed write node has run on, and still has an earlier leader's lease | No salvage has given them up. This keeps the replacement of a lone controller's disk free of any step. |
| `tercet confirm-nodes` | The operator says that every node with data is up. Shards that nobody remembers still need an accepted loss. |

Until then it publishes no map, grants no lease, refuses salvages and writes no keepsake. So a restart, or a second blank controller, can't turn its guess into a memory.

**What failed.** The first version counted any node that had a map. Nodes that had only been paused through the salvage have one, so the lease is asked for too.
The second counted one such node. A tester (FC5) cut a machine off, let another replace it, and brought it back within its lease: all 100 keys read old. So it takes every write node.
We also let `tercet create` finish a creation that etcd showed as begun. It said "exists already" and started the shard empty (FC8), so that is gone.
The first version also put the first keepsake of a new cluster off by a second, as the leader's round had already run before it remembered. Twenty tests that cut the power just after the creation caught that. A new cluster now waits up to 1.5 s for its keepsake to reach the disk.

**Cost.** After a stop of any write node, with no controller's folder left, the cluster waits for an operator even if etcd is whole, since an old etcd looks the same. One field in a node's report.
Four scripted tests that lose everything now confirm, and one copy takes its controller's folder along.

**What is left.** A cluster below version 3 has no keepsakes, and goes on as before. If etcd and every controller that answers go back to the same earlier moment, and every node that knows better is away, the run is exactly that of the earlier moment. The same tester showed that on two machines with a lost disk (FC3), and it is an expected failure.
We tried the one rule that closes it: a leader never assures that it has heard all nodes. `ThreeMachines.ServeAfterAnOrderlyStopAndTheLossOfOnesDisk` then failed, as it must, since everyone who answers has the same bytes there.
That would make an orderly stop and one lost disk need `--accept-loss` ([H2](H2-an-orderly-stop-and-a-lost-disk.md)), to guard against four faults at once, so it was not kept.
Instead, that assurance now counts only beside a member that knows its log. So the tester's case, in which that member had crashed, takes `--accept-loss` (`TwoMachines.ShowNoOldValueAfterAPlainSalvage...`), as does any power cut that costs a log of two members one machine's disks.
Its twin with an orderly stop stays the expected failure. We had listed that as needing a plain salvage, but the shard goes on by itself, and the test now shows that.

**Why FC3 has no fix.** Machine B stops in order, and the control plane is then imaged.

1. In one run the control plane loses power at that moment, and machine A loses its disk. B has every write. One disk is lost, so the shard must serve (`TwoMachines.ServeAfterOneHasStoppedInOrder*`).
2. In the other, A goes on with a new machine C. Then A loses its disk, C is switched off, and etcd and the controllers return from the image.

B was off while the two differed, A is blank, the control plane has the same bytes, and nobody who answers has heard of C. So whatever serves in the first serves old values in the second.
Only an operator can know, and asking one in the second run means asking in the first, after every orderly stop with one lost disk. The second run is one in which every record of a write and of its epoch is lost, rolled back or away, as in [D8](D8-an-old-image-and-a-lost-disk.md).

**Tests.** `BlankControlPlane.*` and `BlankControlPlaneOfTwoMachines.*`, three of which were the expected failures.
