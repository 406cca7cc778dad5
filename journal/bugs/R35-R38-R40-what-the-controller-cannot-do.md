# R35, R38, R40. What the controller can't do, or can't see

Area: control. Kind: bug. State: open.

**Found by** a model reading the project's records. Each was then tried.

## R35. etcd on a disk that nodes fill

**Not reproduced.** etcd 3.4, a controller and two nodes of each role shared one file system in memory, of 2 GiB and then of 600 MiB. A client wrote until it had been refused for 40 s.
The nodes stopped at their [limits](../details/sick-nodes.md#full-disks), with never less than 283 and 49 MiB free, and etcd ran on. It also outlived 20 s in which another program took the rest and a write node was killed.
That second part proves little, as etcd allocates its log 64 MiB ahead. So the runbook still gives etcd a file system of its own. Filling etcd's quota was not tried again.

## R35. No failover without the control plane

**A limit of the design.** With no controller, a dead owner's shard is still unserved after 30 s in the simulator. Only the leading controller appoints an owner, and it records that in etcd first.
Members that chose one themselves would need an election in every shard, and a log of two members has no majority without its dead one. That is another design, and no repair. `TercetNoLeader` warns of the state.
For a log of two, no design would do. A member that hears nobody sees the same whether the other is dead or cut off, so a rule that lets it go on lets both go on.
A majority of controllers could stand in for etcd, but that does nothing while none runs. They also have no agreed list of each other, so two majorities need not meet.

**Test.** `Known.AnOwnerDiesWhileNoControllerRuns` is expected to fail.

## R38. A node that only clients can't reach

**A limit of the design.** On real processes a firewall refused the clients' connections to one of two write nodes. After 30 s status said `Healthy`, and the other node still redirected half the slots there.
Every process of the cluster reaches the node, and the protocol gives a client no way to report that it does not. Nor could silence be the sign, as an idle node looks the same. Only a check from the clients' network shows it, such as
a Prometheus that scrapes from there, since `/metrics` is on the clients' port.

**Test.** `Known.ClientsAloneCannotReachAnOwner` is expected to fail.

**Through a gateway** this is fixed. It goes by way of another node and reports the detour, and no shard moves ([gateway.md](../gateway.md); `GatewayService.ItGoesByWayOfAnotherNodeAndSaysSo`).

## R40. The only node of a role was never judged slow

**Fixed,** as far as status goes. On real processes the only merge node ran for 20 ms in every 270. After 30 s status named no trouble of it and no bottleneck; clients got no error, and a p99 of 16 ms.
Within 35 s of a second merge node's start, the first was named `slow-cpu` and kept two shards of eight. The only write node, treated alike, was shown as down, with no shard serving, until a second one took over.

No fix can move work when there is nobody to take it. A fixed limit would call every cluster on a small, busy machine degraded.

**Fix.** Such a node is compared with the median of all nodes, with the usual allowance for its load. Roles differ in their work, so the delay must be severe and last 15 s. The only backup may be distant.
Status then has a trouble for it. The map and the placements do not change, so a wrong verdict costs only a false alarm.

We tried for that false alarm in the simulator: the only write node, under load, beside two or four holders of which one to all were stopped for 120 or 250 ms at a time. It was never named in 40 s.
When half of the cluster or more stutters, that is the norm, and often nobody is named.

**Tests.** `LoneNode.*`. The first has the scene of the former expected failure, and fails with the rule switched off. We did not run it again on real processes.
