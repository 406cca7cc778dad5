# How a salvage works

Area: log. Kind: reference. State: as of 016d6a7b.

A salvage lets a stuck shard go on without what it waits for. The [runbook](../../docs/troubleshooting.md#salvage) has the steps for operators. This page gives the rules:
a salvage happens once, gives up only what no node that is up has, and outranks all that it could not see.

## The operator's word

`tercet salvage` gives each stuck shard a **waiver**, which the leading controller puts into the shard's next proposal.

| Waiver | Given by | The new owner |
|---|---|---|
| Silence | `tercet salvage` | Goes on without one party's answer, or without a [damaged tail](log.md#when-the-tail-is-lost). That loses nothing unless a party runs on an old image of its disk, or has lost its last write, and [nobody else knows](log.md#when-members-return-on-old-images) of the writes that it lacks. |
| Unaided | The leading controller, after 45 s, if the cluster has `trust_disks` | Does the same, but believes a restarted party only if [its peers confirm its log](log.md#going-on-without-a-member). |
| Loss | `tercet salvage --accept-loss` | Goes on with whatever the nodes that are up can give, once the [leases](lease.md) of silent owners have run out. |

A waiver lives only in the memory of the leader that received it, and is never taken from etcd. It ends when its epoch becomes active, or with that leader.
One that accepts a loss also ends if another node goes down or restarts first, since the loss could then be larger than the one that was named. The shard then
shows as stuck again, and the operator is asked again. So it is if a node comes up while the salvage waits for leases.

A new leader that finds a salvage's proposal in etcd can't tell whether it has served. So every later proposal must seal it, as it seals the active epoch.

## What is kept

The new owner settles all of this before its epoch opens. It waits for every party and every holder that is up, however slow, and status names those that it can't reach.
It asks those through another holder, or the leading controller.
If there is no such path, the shard refuses writes until a link is mended, or until the node is stopped and the salvage is run again.

| Part | What it takes |
|---|---|
| The log | Every record that a node has of the latest active epoch with any log left, and of that epoch's lineage, also from the segments in `set-aside/`. Intervals that nobody has are marked as lost. |
| The manifest | The newest that the log or any holder has. It goes on with the later runs that holders have whole, which it finds by [their labels](../../tests/formats/README.md#tables). |
| A run with a file that no holder can give | The runs that were merged into it, if a holder still has those. |
| Otherwise, if a log still has its records | Those records, which are replayed. That needs the records of all later runs too. |
| Otherwise, if only files of large values are gone | The run. The keys that point into those files read as deleted, and all its other keys stay as they were. |
| Otherwise | Nothing. Older values of the run's keys can show again, since nobody knows which keys it had. |

The owner logs each run and the number of value files that it gives up. A copy that is cut short, or known to be damaged, counts as gone. Damage that nobody has read yet
shows later, and the shard is then stuck again.

## Outranking the unseen

Nodes that a salvage went without may return with later epochs, longer logs and newer manifests than any that it saw. So every salvage, with any waiver, leaps ahead:

| Number | Becomes at least |
|---|---|
| The epoch's | The leader's wall clock in milliseconds, and 1,024 more than any that it knows |
| The first log index | 2<sup>20</sup> times the epoch's number, and 2<sup>40</sup> past the last record that it keeps, or 2<sup>30</sup> after an earlier salvage |
| The manifest's version | 2<sup>10</sup> times the epoch's number, and 2<sup>20</sup> past the version that it starts from |

The clock matters only for telling apart two salvages of which the second knows nothing of the first. `models/salvage.pml` checks these rules beside an etcd that goes back.

If etcd forgets a salvage, whoever has a trace of it tells the new leader: a holder of its manifests, a node that it sealed, or a [controller's folder](lease.md#what-controllers-keep). The history that was given up then does not go on. The shard
waits for the salvage's own nodes, or for a salvage that accepts a loss.

## Nodes that hold more

Every later checkpoint names the salvage's epoch, and every later manifest its version. A node that meets a mark that is new to it:

- [sets aside](../../docs/troubleshooting.md#salvage) the log records that the lineage lacks, as whole segments, and the deep files that the manifest lacks;
- raises an alarm if the salvage was meant to lose nothing, and those records may have been acknowledged. The alarm lasts until an operator removes its note from `set-aside/`;
- rebuilds its top, and forgets how far it had trimmed its log;
- answers no read from a tree of the history that was given up. Each deep read says which versions count, so this holds before the node has heard of the salvage.

A salvage that only waives silence keeps the manifests that led up to it, so a holder deletes the files of its saved manifest as usual. It deletes its other files too if their labels show that they end within the log that was kept.
Otherwise they may be of a later manifest that old disk images have hidden, and it sets them aside. Release 0.1.0 left no mark, so the first epoch after one of its salvages adds one.

## What no salvage can do

It can't check the operator's word about a node that no controller reaches. If `--switched-off` is given while an old owner and another member still run, cut off together, they serve the clients that reach them until their lease
runs out or they hear of the salvage. They then set those writes aside. An owner that has heard no controller for 4 s asks its shards' merge nodes and backups twice a second, so reaching any one of those that knows is enough.
Before `tercet upgrade` there is no lease, and only that stops them.

The old history also goes on if its nodes return while etcd and the controllers' folders are lost, and every node that knows of the salvage is away.

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### Salvage

The waiver lives only in the leading controller's memory, so an old etcd can't repeat it. Nodes that the salvage went
without may return with longer logs than any that it saw. So it leaps far ahead in its epoch number, log index and
manifest version. A node that returns then sets aside what the new history lacks. One that accepts a loss also waits out
the [owners' lease](../../docs/control.md#the-owners-lease).

The command waits up to a minute for the shards to serve, and says what they still wait for.
