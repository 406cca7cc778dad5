# O23. A trial restore of a cold copy leaves the original stuck

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed** in 0.2.0. A copy of a stopped cluster, etcd included, was started at other ports beside the original:
its controller and two write nodes first, while the original restarted those two. After the copy had gone, 1 or 2 of the
original's 8 shards waited for `salvage --accept-loss`, with no disk lost. Even with no restart, such a copy's slot map
sent its clients to the original: 998 of 2,000 reads returned the original's newer values, so writes should land there
too. If the copy's controller starts last, both clusters work.

**Cause.** The copy's etcd lists the original's addresses, and its leader put them into the map for nodes that it had never heard. A link checks only the secret, the cluster's id and the name. So the copy's
owners sealed the original's nodes, which remembered proposals whose members only the copy's disks could vouch for.

**Fix.** The map has a node's address only once that node has reported to this leader, or a node that reports hears it. The original's nodes do neither, so no node or client of the copy learns where they are. A slot whose owner has no address gets `CLUSTERDOWN`.

A copy of a *running* cluster also lists the original's present processes, so its leader's [introductions](O14-nodes-never-learn-of-a-new-controller.md) took every node at the original's next election. A node now follows one only after 4 s with no answer, and goes back to its own
controllers when another leader calls.

**Tests.** `Copy.*`, in the simulator, in place of a test on real processes that took a minute.

**What failed.** The first version changed nothing. A node reports as heard every neighbour that it does not suspect, and for a moment it suspects none of a new map's, so the copy's nodes vouched for all the addresses themselves. A neighbour with no address no longer counts as heard.

| Not chosen | Why |
|---|---|
| Taking a seal only from a process in the receiver's map | A node that has lost the controller could then seal no restarted owner's epoch, and clients would still be sent to the original. |
| A new cluster id for a copy | Nothing tells a copy from a cluster that has moved. |

**Cost.** After a change of leader, a node that nobody hears is listed for clients with no address, where it had a dead one. Following a controller that no node was told of takes 4 s longer.

**A copy's own id.** Two gaps remained. For the 2 s of the copied lease, the copy's controller pointed its nodes to the original's leader. And if the original had no leader for over 4 s, a copy of the
running cluster led its nodes. The program can't tell a copy from a cluster that has moved, but the operator can: `tercet prepare-image --copy NAME` gives each folder a new id, and links between two ids are refused.

The id follows from the old one and the name, so each machine works it out alone, and a second run changes nothing. A random id would have had to be carried from folder to folder. The copy starts on an empty etcd, which is
rebuilt from its nodes, so it never learns an address of the original. The tests are `Copy.WithAnIdOfItsOwn...` and `test_prepare_image.py`.

**A copy that gives itself away.** One etcd has one leader at a time. So a leader that has called a node for 4 s while another went on answering it must have another etcd.
The node logs that, and never follows it in that term, however long its own controllers are away (`cluster/rival_leaders.h`). The test is `Copy.ThatHasLedBesideTheOriginal*`.

We weighed recognising a copied folder by its inode and birth time, as [TP1](TP1-a-copy-could-take-its-originals-log.md) does for logs. A disk image keeps both, a copy's controller may have a blank folder, and a
folder that was moved or restored changes them just as a copy does. It would have refused the honest cases and missed the commonest copy.

**A copy that never overlaps.** An unprepared copy that first led while the original had no leader was still followed. We had held that it is, byte for byte, a control plane that was restored elsewhere.
That is true, and beside the point: a restore elsewhere is rare and can wait for a person, while the common case, a new controller, has the *same* etcd.

So a leader now tells nodes which etcd it has: a hash of that cluster's id and its list of members, since members elsewhere have other addresses. If all are on localhost it has the host's boot and network namespace too.
A node follows a caller with another etcd only after `tercet confirm-nodes`, and logs that. The test is `Copy.ThatMeetsNodesWithNoLeaderTakesNoneUnlessAnOperatorConfirmsIt`.

Asking for that word for every unlisted controller would have been simpler. But an operator who adds one and stops the old one, as the runbook allows, would then lose failover and soon the leases.
It costs each controller one more call to etcd a second.

The first version always hashed the term. A model acting as tester (GL1) rebooted a replaced controller together with its etcd, and no node followed it any more. And the clone of a stopped machine had the very term of its original (GL4).

**What is assumed.** A copy whose etcd has the original's very addresses and id passes for it, unless those are on localhost. And a copy's node that is pointed to the original's leader while its twin is down is that node on a restored disk.
