# The control plane

Area: control. Kind: reference. State: as of 016d6a7b.

Controllers decide which process does what for each shard, and record it in etcd. One of them leads. No write, read or
merge passes through it, so all three go on while it is down; only failover and resizing wait. Owners stop if nobody renews their [lease](lease.md) for 15.5 minutes. A leader that gets SIGTERM
resigns, and another takes over at once. Otherwise it is [replaced](#who-leads) when its lease runs out or the nodes lose it.

| Folder | Job |
|---|---|
| `src/cluster` | The map, the messages, and the node's link to the leader |
| `src/control/etcd` | The part of etcd that is used, on its JSON gateway |
| `src/control/state` | The election, the records, and batched compare-and-swap |
| `src/control/placement` | Pure functions from the nodes' conditions to placements, and their pace |
| `src/control/nodes` | Which process bears each name, and the watch on the control plane itself |
| `src/control/members` | Who belongs, on which machines, and whether an empty etcd means a new cluster |
| `src/control/health` | Who is down or [sick](sick-nodes.md), and what that justifies |
| `src/control/shards` | Epoch changes, moves for balance, and sending the map |
| `src/control/lease` | The owners' [lease](lease.md), and what each controller keeps against an etcd that forgets |
| `src/control/status` | [Status and metrics](../../docs/monitoring.md), and what `remove` and `salvage` may do |
| `src/control/admin` | What operators ask of the leader |
| `src/control` | The process, and one term of its `leader` |

Each uses only those above it.

## An epoch change

1. The leader records a proposal in etcd and sends the map.
2. The proposal's owner seals the active epoch, opens the new log and reports that at once ([log.md](log.md)).
3. The leader records the epoch as active and sends the map. The owner then serves. One that stays [need not wait](log.md#epochs) for that.

If no leader answers for 4 s, a new owner that could have done the same serves its opened epoch too. It tells the other nodes, and those that also lack a
leader amend their own maps, so a move that was under way ends without a controller. A salvage never does.

A proposal is finished or replaced, never withdrawn. It is replaced when it is outbid, when one of its members goes down
or restarts, or after 2 s without progress (doubling to 32 s; a busy owner gets up to 8 s more). One whose owner says what it waits for stands until that
comes or until [`tercet salvage`](salvage.md). An owner that reports its epoch sealed, or does not report it for 2 s, gets a new one.

## Reports and the map

Each node reports twice a second, and at once when something happens. A follower answers with the leader's address.

The map travels as numbered steps, each encoded once. The owners of changed shards get a step first, then the other nodes
that those shards name, then everyone else at 20,000 nodes a second. After four such rounds in a row that drops to 4,000, and each
update carries more steps. A node gets a whole map, which is under 450 kB at 4,000
nodes, if it has none or if the steps that it lacks are larger than both that and 64 KiB. The leader keeps 1 MiB of steps. A new
leader starts from one node's copy, so it too sends only a step.

The lease's renewals and the probes share the leader's link with the map. So at most 1 MiB of map is unacknowledged, or 2 MiB
when owners wait. An update counts until the node answers a probe sent behind it, or is found down, or for 1 s; one of up to
512 bytes does not count. While nodes wait for that window, nothing moves for balance, status is not `healthy`, and a shard
whose nodes have not been sent its change does not count as stalled. A slow link at the leader then
costs time, and not the lease.

## Who leads

Every write to etcd compares the election key, so a change of leader is always safe, and these rules decide only when it is useful.

A node that gets no answer tries each controller of its `--control`. A leader also calls every listed node that does not report, and
a node that has had no answer for 4 s then reports over that link. So running nodes follow a controller that they were never told of, provided that its etcd lists their current process.
That must be the etcd of their last leader, by its id and its members' addresses, and on localhost by its host's boot, since a copy of it lists them too. Otherwise they wait for `tercet confirm-nodes`.
The caller may lead a copy of the cluster, so a node's own controllers come first: an earlier call only hastens its search among them, and it goes back to them when a second leader calls.

A follower looks into it when a node comes to it for lack of an answer, or when the leader says that it can't dial one. If the
follower can reach that node, it asks every listed node, 320 a second, for as long as the trouble lasts.

| What the follower finds | What happens |
|---|---|
| Most nodes have lost the leader | It takes the election key at once |
| It reaches more nodes than the leader both hears and can dial | The leader makes way after 1 s, once no more nodes have arrived for 5 s |
| It reaches as many, and a shard whose owner is down has an heir that the leader does not hear | The leader makes way, once it has led for 20 s |
| It reaches no more than that, and no heir is lacking | The leader stays. A node that it does not hear keeps its duties while its neighbours hear it, and gets no new ones |

Where a log lies [on two machines](log.md#on-two-machines), only the leader's memory lets one of them go on without the other. So once nothing is changing, a leader on a host with nodes makes way for a
controller on a host with none, and does not stand for 10 s. Hosts are compared by their advertised addresses and by the machines' names, so give a controller the same `--advertise` host as the nodes beside it.

A leader whose lease etcd has not renewed for 2.5 s ends its term, and leaves its claim in place. Its next term keeps that memory only if the claim is still there, and most of etcd's members answer over connections that were open
before the silence. The first shows that no other controller has led, and the second that etcd was not restored. So the memory outlasts an election in etcd, but not a restart of most members. `--etcd` must name the members
themselves, since a proxy's connection can outlast a restore.

## Failure detection

The leader probes a node when its link resets, when a neighbour suspects it, or when it has not reported for 1.2 s. A
probe has half of `suspect_after` to answer. Of nodes that nobody suspects, it probes at most 320 a second.

| What is seen | Verdict |
|---|---|
| A probe fails, and a neighbour suspects the node | Down |
| A probe fails, and neighbours still hear the node | It keeps its duties, and loses a shard only if that needs a new epoch anyway. If their pings to it are late too, its [link is slow](sick-nodes.md#what-a-node-measures) |
| A probe fails, and nobody has spoken of the node for 2 s | Down, unless the leader hears nobody or most nodes are just coming back |
| Probes succeed, and a neighbour goes on suspecting the node | That link is broken. Shards are placed around it until it has worked for 3 s |
| All of a node's links are broken, and it has two or more | Down |

A node that is short of CPU falls silent too, and failing it over would add to the work. So each node reports the longest stalls of its loop in the last 10 s. If it has stalled twice, or
most nodes have stalled once, probes count as failed only after a silence of four times such a stall, and at most 5 s later than usual. A killed process is down at once all the same, since its machine turns the probes away.

A node that goes down again within a minute waits up to 8 s for its share after it returns.

## Placement

A shard's log members are its owner, a standby write node and one of its backups, on three machines. Failing that, any
write node or backup serves, and two machines are enough. With one machine nothing is proposed. A shard has
`backup_copies` backups on distinct machines, away from its merger's where possible. When no backup can hold new files on
a second machine, another merge node stands in. Members and holders also lie in distinct [zones](zones.md), as far as there are enough, and
[wait for a second zone](zones.md#when-only-one-zone-works) that the cluster has.

| Event | Ownership and votes | Files |
|---|---|---|
| Node down | Its shards go to heirs at once, and its votes move [within 2 s](#pace) | A merger's move after 1.5 s. So do a backup's, unless the shard can [wait for it](#waiting-for-a-backup) |
| Node stopped by SIGTERM | Move within 2 s | Stay for 30 s |
| Over half the nodes down | Move where they can | Stay for 60 s |
| Node restarted | A new epoch, with the same duties | Stay. If they had moved, its former shards come back first |
| Disk full | Move, if others can take them | Move to nodes with room, those of the fullest node first |
| Node stalled: it runs, but can't do its duties | Move at once, if others can take them | A merger's move at once, and a backup's as fast as others take them in |

With five or more write nodes, each owner has [one standby](../one-standby.md), and a second only for shards whose voting backup is in the zone of the first.
A node that stands by for over one and a half owners passes one on, as far as zones allow. A failed owner's shards go to any nodes that are below their share, in its own zone first.
Each takes a fifth of a share or one shard, and beyond that they take turns. With up to four write nodes, an owner's shards are spread over the others, which are also their heirs.

Each node's share of a duty follows its **capacity** for it, from 0 to 1, against the others of its role.
[sick-nodes.md](sick-nodes.md) says how that is judged.

| Duty | Capacity | At 0 |
|---|---|---|
| Owning, and voting | How fast the node serves | Its shards go to heirs within 2 s. It keeps a vote only where no other node could give a further zone or machine |
| Answering reads as a backup | The same | Below a half, it is listed for clients only where no other backup is |
| Merging, and holding files | How fast it works on files, times its room against eight even shares of the data if that is less | Its files move whether or not their shards have settled |

So disks of different sizes get equal shares while they are under an eighth full, and then fill at the same rate. No move for balance
fills a disk beyond 80% of its room. A shard that moves off a full disk also leaves any other full backup, since a holder deletes its
files only when all that follow it are whole. That backup gets shards again once it has room.

Each role is levelled by moving shards from fuller nodes to emptier ones, in one duty at a time. The leader looks for moves
ten times a second, or every 0.2 ms for each node if that is rarer. Up to 8 nodes of a role
get exact shares. More get shares within 10%, so that shards change hands in batches; standbys that are spread get 25%.
Each move is the one that adds the fewest [peers](scaling.md). There, the last few shards of a batch also follow the rest, to shed peers, if that evens out the owners.
An owner that was short of shards takes any that shed peers, up to its share, so a node that returns gets its own back. Files never move for the sake of peers, except back to a
holder that returns.

A cluster that an earlier release laid out has two or eight standbys for each owner, and they inherit up to that fifth.
After `tercet upgrade` the leader changes those of most shards, as moves for balance. Status is not healthy until it has.

A backup has its shards in common with about eight others, where the cluster has that many. When it is lost, those all send its files at once, and about as many
take them. [The journal](../spread.md) weighs that against a wider spread. A cluster that release 0.3.0 laid out has two such others, and gains more only as its backups change.

A shard's owner or standby moves only when its log is copied and replayed, and a holder only when its files are copied
too. A backup takes in 16 shards at once, and a write or merge node 256. After a fault, nothing moves for balance to or
from a write node until its shards have replayed and copied their log, or for 5 s. Nothing at all does while more than 8
nodes, and a twentieth of all, are up but not reporting.

**Skew.** Shards are weighed by their measured load when some owner has had 1.25 times the mean requests for 6 s, or
one and the same owner 1.12 times for 20 s, and at least 500 a second. Owners then give shards away until they are
within 3% of the mean, or no move gains that much. The weights stay fixed until the next such spell, or 30 s with no
hot shard. Only a shard with over 2.5 times the median rate counts as more than the others, so a slow or a fast
machine is no skew. Nor is it one if a less busy owner is throttled by debt.

### Waiting for a backup

A machine reboots in less time than its files take to copy. So a backup that is down keeps its place for up to ten minutes, and on its return copies only the files that it missed.
Meanwhile its votes are with other nodes, new files go to the shard's other holders, and the other backup answers reads.

A shard waits only while all its other holders work and have every file, on two machines, and in two zones if its holders span two.

| What ends the wait | For |
|---|---|
| Another holder stops, is cut off, sick or full, is removed, or reports a damaged file | The shards of both |
| `tercet remove` of the backup, or a new backup that joins | All its shards |
| It returns on an empty disk | All its shards, which it copies at once |
| It has been down for ten minutes in all since it last had its files. etcd keeps that count | All its shards |

A shard that waits is not `fully_copied`, and status says why the cluster is not `healthy`. If no other backup could take the place, the cluster is `healthy` again after 20 s.

### Pace

A change takes a **turn** on the shard's old and new owner, and each node has one turn at a time. A turn lasts as long as the
shard's log takes at 64 MiB/s, or a quarter of that if no node needs the log anew, and at most 500 ms. So an idle cluster
changes at once.

| The shard | A node's whole share changes within |
|---|---|
| Has no owner, fewer than two members that can sync, or an owner with a broken link | At once, with no turn |
| Has only two members that are up and staying | 2 s, ahead of other changes |
| Any other: joins, drains, new holders and balance | 4 s |

An owner has at most 512, 64 or 24 changes under way before one of these three kinds must wait. So a busy cluster, whose changes take longer, changes more slowly than the table says.

Changes of the last kind also pause while they [hold up a scan across shards](scans.md), and then take up to three times as long.

A shard that loses a second member before its turn has come refuses until one of the two returns, or it is salvaged.

## The cluster's settings

The leader sends the [settings of the cluster](../../docs/cli.md#settings) in the map, so no node owns a shard without them. Each node keeps a copy in `node/settings`,
and includes it in its reports. Every value has a revision, and the later one wins wherever two copies meet. An etcd that is lost or goes back thus gets the settings again from any node.

## etcd

| Key | Holds |
|---|---|
| `/tercet/election/leader` | The leader's address and term, under a 2 s lease |
| `/tercet/election/challenge` | A follower's count of the nodes that it [reaches](#who-leads) |
| `/tercet/state/cluster` | The cluster's id, its shard count, its [version](../../docs/formats.md), its [settings](#the-clusters-settings) and a short hash of its secret |
| `/tercet/state/nodes/ID` | Name, role, machine, address, process, release, the settings that it was given, how long it has been down, and whether it is draining or removed |
| `/tercet/state/orders` | The last order about each node's drain, and the nodes that were removed with their data. [Controllers keep a copy](lease.md#what-controllers-keep) |
| `/tercet/state/shards/N` | The active epoch, the proposal, and the furthest commit that was known when they were written |

A new leader rebuilds any value that it can't read. Every write compares its key and the election key, up to 127 keys in one
transaction and 8 transactions at a time. If etcd refuses a transaction for its size, the controller halves them until they pass. With no fault and no move, nothing is written.

A request to etcd is given up after 1 s, plus twice the time that the last one of its kind took, up to 8 s. The lease grows likewise. So a slow etcd makes
failovers slower, and the controller logs that it is slow. Each member is asked for its status once a second, and other requests keep away from one that does not answer.

| etcd comes back | What happens |
|---|---|
| Older, under the same leader | The leader notices within 2 s and writes the lost keys again |
| Older, under a new leader | Each node gives its latest active epochs, and the highest wins |
| Empty | The same, under the cluster id that the controller remembers, or else that most nodes carry. A node that only a placement names is listed as `unknown-ID`, down. It is forgotten once no shard needs it |

A shard that no reporting node remembers, on its disk or in its map, is never started empty, unless the operator salvages it, or the cluster is still being created and the leader has
a full list of nodes and all have answered. The list
comes from a running node's map. While the cluster is being created, each node also keeps it on disk. Once every shard has served, each controller
notes that in its own folder, so nothing that etcd says can start a shard empty.

## Creating a cluster

The nodes with the data may only be late, so only `tercet create` creates a cluster. The order is not stored, and so can't be carried out again
after a later loss. Run it once, and never from a script that starts the cluster. `tercet local up` and `deploy/cluster.sh up` give the order
only for a cluster that has never existed.

Even so, a cluster is created only if etcd holds none, the leading controller remembers none, no node that has called carries a
cluster id, and the nodes are enough to place a shard. `tercet create` first waits for the number of nodes given as `--nodes`, or else until none has arrived for 2 s.
It waits 15 s if etcd lists a node that has not reported. A leader that follows another always waits the 2 s, since any node may have been given an id. It levels the first layout one round to a turn of its loop, so that it renews its lease meanwhile, and proposes only the result. If it
falls before every first placement is in etcd, the next leader lays out the rest in the same way.

A controller remembers its cluster in its data folder. The leader stores that as soon as a node carries the cluster's id, and the others
within a second. So an emptied etcd and blank nodes do not pass for a new cluster,
and to start afresh you must empty the controllers' folders as well.

An etcd holds one cluster. A controller that finds another there stays out of the election, logs why, and says so on `/health` and to
`tercet status`. It tells by the id that it remembers, or by the secret if it remembers none. The exception is a cluster with no
active shard, whose records a controller that remembers its own deletes.

## Machines

Two copies on one host are one copy, so the leader must know which nodes share one. Every node reports its host name and its kernel's boot id.
A node with `--machine` is on the machine of that name. The leader gives any other the first of these:

1. The machine of the listed nodes on the same kernel, so the containers of one host are one machine. A running node that has `--machine` comes first.
2. The machine that it was on before, if other nodes are listed there and none of them runs. So a host stays one machine
   while its nodes return from a reboot or an upgrade, even under new host names.
3. The `--machine` of a node with the same host name that does not run.
4. The machine that its folder records for this boot, or else its host name.

A machine is in the zone that most of its nodes are given. Status names a node that was given another, and until they agree counts copies as if the machine could be in either. Names of nodes, machines and zones that differ only in case or in
[stray characters](../../docs/cli.md) are one name, in the spelling that most nodes have.

A process can't change its machine or zone once it has been placed. If a later node shows that either is wrong, the process hands over and starts
again by itself, under the same process id. Nodes do that one at a time, 10 s apart, and a node with `--machine` waits until the rest of its host has followed it.
Status lists those that have yet to move.

Nodes that are given different machines stay apart even on one kernel, as virtual machines that were cloned while running share its id. Status points them out.

A kernel can't see what lies beneath it, so give the same `--machine` to virtual machines or sandboxes that share a host or a disk.
A node in an LXC or systemd-nspawn container that hides the boot id asks for the flag.

## Joining and leaving

The leader dials a new address before it admits the node, and every address again each 10 s, or each 25 ms for each node if that is rarer.
A node that does not answer there the first time, or later three times in a row while it goes on reporting, has no duties until it does.

The map has a node's address only once that node has reported to the present leader, or a node that reports has heard it. An etcd that was copied
lists the original cluster's addresses, so a copy would otherwise send its seals and its clients there.

A node's name is in its data folder, and outlasts a change of host name, address or `--name`.
A node stops, with the cause and the cure, if its data folder is from another cluster, if its name belongs to a node of
another role, or if a process with its name answers at another address.

An empty folder that is given a listed node's `--name` replaces that node's disk. With no `--name` it is a new node, and gets `-2` after its default name if that
is taken. If the old folder returns while shards still need it, or while the new one keeps nothing, it gets its name back and the new one stops.

| `tercet remove` of | Ends when |
|---|---|
| A running node | No placement names it, it keeps no log or files, and every shard serves |
| A node that is down, or whose disk is hung or failing | Every shard serves without it and is on two other machines. If shards stay stuck, start it again or salvage |

It refuses if the nodes that remain and can work would lack a write node, a merge node, two machines for the log, two for the
files or room for the files on two machines, or if the log or the files would be left in one [zone](zones.md#when-only-one-zone-works). It also refuses
a running node that has files in `set-aside/`. If they appear during its drain, `remove` waits until you move or delete them.

If the others cease to be enough during a drain, the drain is suspended. The node then works like any other, and `remove` and status say
what is missing. The drain goes on by itself once that is made good. A draining holder also stays in a shard's placement, or returns
to it, while no other could be the shard's holder in a second zone.

While none of a shard's holders has all of its files, a node that still has them stays in the placement or returns to it, whether it is
draining or was replaced while it was down. A backup does so beyond `backup_copies`, and a merge node as the merger.

A removed process idles until it is stopped, and tells each leader that it was removed, so it stays out even if etcd forgets. It fails `/health` and gives
clients and gateways no map. A fresh start under its name joins as a new node.

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### Limits of flags

`--shards` is at most 16,384, and a node's `--memory` at least 256 MiB. `[::]:PORT` listens on every address. A gateway has
by default half as many threads as there are cores, and at most 4. With `--tls-cert-file` and `--tls-key-file`, its port
uses TLS too, unless it has `--plain-clients`. `local start` reloads a gateway that is running.

### Reports and the map

Each node reports to the leader twice a second, and at once when something happens. The leader sends back the **map**,
which gives every shard's nodes. Changes travel as small numbered steps, first to the nodes that they concern. With no
fault and no move, nothing is written to etcd.

### Failure detection

Each node also measures the delay of its own loop, links and disk, and its machine's stolen time. The leader compares
nodes of one role. The nodes that take over a slow one's shards are the next to run late, so it
[relieves](../../docs/troubleshooting.md#a-node-is-slow-or-sick) one machine at a time, and only when clients suffer.

### Placement

Placement is a set of pure functions in `control/placement`. They first keep each shard's copies on different machines
and zones. They then even out the shares within each role, by each node's speed and disk room. Among equal moves they
prefer the one that adds the fewest peers, so a node's connections don't grow with the cluster. When one owner stays
busier than the rest, shards are weighed by their measured load.

Ownership is cheap to move, and files are dear. So a dead node's shards go at once to many heirs, which fetch the log,
so that none of them gets much of its load. The old files of a dead backup or merge node are not
copied for up to ten minutes, as long as two sound copies remain. A machine usually reboots in less time than its files
take to copy. Meanwhile a substitute takes a merge node's new hand-offs, and gives its shards back when it returns.
The substitute copies the old files sooner if garbage grows, a disk is short of room, or a purge or `verify` runs.

The leader works out a whole **plan** of owners and standbys before anything moves, so each shard changes only once.
Each epoch change costs its owner some work, so all are charged to one budget (`change_budget.h`). Shards that may be
unable to serve go at once, and those that are short of a member go next. Moves for balance share a few places in the
whole cluster, which halve when commits slow down, and come back if that does not help. A fault never waits for them.

### What etcd holds

| Key | Content |
|---|---|
| `/tercet/election/leader` | The leader's address and term, under a short lease |
| `/tercet/election/challenge` | Another controller's count of the nodes that it reaches |
| `/tercet/state/cluster` | The cluster's id, shard count, format version and settings |
| `/tercet/state/nodes/ID` | A node's name, role, machine, address and state |
| `/tercet/state/orders` | The last order about each node's drain, and the nodes that were removed with their data |
| `/tercet/state/shards/N` | The active epoch, any proposal, and the furthest known commit |

If etcd returns empty or old, each node reports its latest epochs and settings, and the latest wins. Each controller
also keeps the cluster's id, its list of nodes and the epoch floors in its own folder. So the leader knows whom it has
not yet heard from, and never starts a shard empty because its nodes are late.
