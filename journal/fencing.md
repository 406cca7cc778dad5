# How role changes are fenced

Area: log. Kind: decision. State: current.

## The problem

A shard's owner, standby, merge node and backups all change under load, and any of them can be paused, cut off, or
restarted on an old disk. A deposed process must not acknowledge a write, confirm a read or install a file. The target
is a write pause under 250 ms when an owner dies, with thousands of shards.

## Options

These were reasoned about from published designs and bug reports. Only the last was built.

| Option | Source | Why not |
|---|---|---|
| Leases from the control plane | TiKV, CockroachDB | Failover can't be faster than the lease; CockroachDB reports 7-9 s (cockroachdb/cockroach#128642). Safety rests on clocks, and a restarted grantor forgot a lease in tikv/tikv#15035. |
| A Raft group for each shard | etcd, TiKV | Elections and heartbeats for each shard, and a second mechanism for changes of membership. A member that returns on an old disk votes and loses writes; etcd 3.4 does exactly that. |
| Fence through shared storage | SlateDB `rfcs/0001-manifest.md` | There is none here. Its collector also once deleted the fence (slatedb/slatedb#1622). |
| Generation numbers in file names | Neon `docs/rfcs/025-generation-numbers.md` | Fences files but not acknowledgements. |
| Seal the old members, open a new log, record it by compare-and-swap | BookKeeper, FoundationDB | Chosen. |

Sealing needs no clock, so a wrong suspicion is cheap and detection can be eager. New members start at the tail, so
nothing bulky is copied before writes resume. And one procedure serves every change of every role.

## What changed between the first design and the code

**Records keep the epoch that made them.** The first design copied the tail *into* the new epoch, kept holders of older
log in the placement, and had separate paths to resend, to copy a tail, to restore copies and to replay. Naming a record
by (shard, epoch, index) for all time makes the store content-addressed. All four became one fetch, and the owner never
resends. The price is the lineage in each open record.

**Former members are released, not listed.** Keeping them in the placement would have needed a second epoch change after
every first one, only to drop them. Now a node that holds records and is no member asks the owner whether it may drop
them.

**A disk lists the processes that it can vouch for.** The first design gave a bad disk a new node identity. Then nobody
could find the records and files that were still good on it. With a stable node id and a list of incarnations, an empty,
foreign or damaged disk says "unknown" and can still donate.

**One seal does not copy the whole log.** With a single voucher, the first design copied everything since the last
hand-off before opening, which would pause writes for seconds. What the voucher knows to be committed was on two
machines when it was acknowledged, so only the rest is copied first, and the older part right after.

**A write that changes nothing logs an empty batch.** Confirming it like a read needed a second path that waits for both
earlier entries and a round. Under load the empty batch shares a sync that happens anyway.

## What the model showed

`models/epoch.pml` has no error in 168 million states, with two overlapping proposals, one fault, and a lost tail. This page once
said 52 million, and 55 million for the other model. The first is where the search runs out of its 16 GB, and both models have over
twice as many states, so those searches had not been complete. States are now stored as hashes, and both searches end.

Its first run did find one. A proposal that is not known to be active counts as fenced once its owner says that it never
activated it. In the model the other two members had committed the active record while the owner's disk still lacked it,
so the owner's answer was wrong and history forked. The code was safe, because a seal waits for the owner's own sync, but
I had not known that the shortcut rested on that. The shortcut later turned out to be wrong in another way too; see below.

I expected a counterexample from letting empty disks vouch, and there is none with one fault: waiting for every member
already covers it. Vouching matters only when two disks are lost, which a script tests.

A reading by someone who had not written the code found what the model could not, because it has no release: a member that
restarted was taken for a former member, dropped its records, and went on vouching.

## Four holes, and what closing them cost

Three were known and written down as limits. A limit that loses data is a bug, so they were closed; the fourth turned up on
the way.

**Two members and an etcd that goes backward.** Finding an epoch that etcd forgot relies on two proposals sealing a common
node. An epoch with two members needed one seal, so two proposals could miss each other during a partition.

| Option | Why, or why not |
|---|---|
| Demand both seals | A two-member epoch could then survive no failure, which is far more likely than a rollback. |
| A new controller waits for most nodes | A majority of a list that etcd has also rolled back is no quorum. |
| The merge node as a witness, in memory | No new file, but a blackout plus one empty disk would need an operator. |
| The merge node as a witness, with a log store that holds no record | Chosen. It reuses the seal, the sync and vouching as they are, and removed a special case: every role now has logs. |

The price: a two-member epoch that loses a member and its witness together now waits. On two machines that each run all
roles, replacing a dead one needs `tercet salvage` for about half the shards. Nothing else can tell that case from a partition.

**The owner's word on an epoch that it never activated.** This was thought safe, and the model agreed, since it had only two
proposals. With three it is not. etcd makes epoch 2 active, its owner never hears so, and epoch 3 takes over from the other two
members. etcd then forgets both. Epoch 4 learns of 2, takes its owner's word that it never served, and forks from epoch 1. No
seed had found it in over 100,000; it showed while writing out why any two proposals intersect. The owner now speaks alone
only for an epoch that it never reported as opened. `models/rollback.pml` has no records, and so has room for the third
proposal: it finds both forks, and no error in 124 million states as built.

**Writing off a dead member.** `tercet remove` used to stand in for a dead member's answer after 20 s. If another member ran on an
old image, writes were lost silently. Ways to detect an image were considered and none is sound: inode numbers and birth times
survive a block snapshot, a token in `/run` does not survive the power cut that matters, and only the dead owner knew how far
the others had acknowledged. So that decision now belongs to `tercet salvage`, which says what it risks. In the simulator 65 of
3,001 seeds need that command, where they needed only `remove`. The checker still allows them no loss, and none had one. 

The first version ran the full salvage there, while status said that it would lose nothing. An independent reader broke that within
minutes: a full salvage also gives up deep files whose holders are merely still off. What the operator waives is now part of the
proposal, so the promise in status holds whatever happens between the status and the command.

**A second cluster.** With etcd emptied, blank nodes that reported first created one. An explicit `init` command would be the
whole cure, but starting the processes is all that creating a cluster may take. So controllers remember their cluster, on disk
if they have a folder. They do so only once a node carries its id, since otherwise a crash in the first milliseconds would leave a
cluster that nobody can rebuild.
