# The log and the epoch change

Area: log. Kind: reference. State: as of 016d6a7b.

Each shard has one log. Its **members** are the owner, a standby write node and one backup, on three machines. With two
machines left there are two members, and with one the shard refuses writes. Other backups follow without a vote.

## Commit

The owner numbers records and sends each once to every follower. A record is **committed** when two members have synced
it, and everything before it, in an active epoch. If the members span two [zones](zones.md), those two must as well. Only then is it applied, shown and acknowledged.

A record is named by shard, epoch and index, and keeps that name wherever it is copied. So any node may give it to any
other, and nothing is ever overwritten. A follower that sees a gap fetches what it lacks. The same fetch copies a tail
into a new epoch, restores the copies of older log, and replays it into a top.

### Who hears when

A frame costs its receiver a wake-up, and a member a sync as well. So only the owner's **partner**, the first member that makes two copies with it, gets each
record at once. The others get it after its commit, and can apply it as it arrives.

| Follower | Hears |
|---|---|
| The partner | In the same turn of the loop |
| The third member, and backups with no vote | At the commit if the link has been quiet; otherwise within 16 ms of it, or with any urgent message, such as the answer to a backup's read |
| The third member, once the partner or the owner's disk has taken twice as long as a commit usually does, which is 3 to 30 ms | At once, until a record is synced in time again. `log.hedged` counts these records |

A third member syncs committed records within 16 ms, and says so within 16 more. From 16 nodes on, all three steps wait for [the slow tick](../one-slow-tick.md) of 100 ms:
the records leave at one tick, unless 64 KiB have gathered, are synced 50 ms later, and are acknowledged at the next.
One frame carries the records and acknowledgements of all shards. A node with more than 128 shards does their routine chores in turns, every 100 to 400 ms.

Under a steady stream, owners append at a beat of 4, 8 or 12 ms by the wall clock. Such a record is synced no sooner than 1 ms after the beat, so that a node syncs its own records together with
those of other owners. Its own wait up to one round trip to its partner for those, and 4 ms at most. Clocks that disagree cost only time.

### Confirming reads

Before an owner answers a read, another member must say that it has not been sealed. One question to the partner, and its **echo**, do that for all their shards.
The echo has the partner's **stamp**, a number that rises whenever any of its epochs may have ended. It confirms each shard whose last acknowledgement had the same stamp.
For other shards, and while the echo is overdue, the owner asks both members about the shard itself. `log.confirmed_by_shard` counts this.

### The way of a record

All that a record of writes touches of its shard's log is one row of a flat array, `replication/track`. The node's `replication/sequencer` appends, counts and commits records,
and its `receiver` takes them from frames. Both work on 32 shards at a time, so that their waits for memory overlap. Openings, gaps, trims and replays go to the shard's
`leader`, `follower` and `log_reader`, which use the same row.

### Large records

A record of over 1 MiB goes on the bulk lane, so that other shards' records and the heartbeats don't wait behind it on a thin link. Until it has arrived, the later records of
its shard follow it there. Reads of that shard are confirmed on the live lane meanwhile.

Its writes wait for as long as it moves, and then get the usual twice `request_timeout`, unless it holds a `DELIFNEWER` or another deletion that [keeps a version](time.md). Later writes to that
shard have their usual deadlines: those that entered the log get `-UNCERTAIN`, and the rest `-OVERLOADED`.

## Epochs

A shard's placement is a numbered **epoch**. Every change of any role, planned or not, and the creation of the shard,
goes the same way:

1. The controller records a proposal in etcd by compare-and-swap.
2. The proposal's owner **seals** the [parties](#when-an-epoch-is-fenced) of the active epoch. A sealed member syncs what it has, takes no more
   records, confirms no more reads, and says where its log ends. The furthest end is the epoch's end.
3. The new owner writes an **open** record: the placement, the manifest, and the **lineage**, which says which epoch's
   record stands at each index. A member acknowledges it only once it also holds the tail that was not yet on two machines.
4. When two members have, the controller makes the epoch active by compare-and-swap.
5. The owner commits an **active** record, and serves.

An owner that stays takes a shorter way. It knows where its log ends, so it sends the open record with the seals, and one sync
serves both. If their answers show no epoch that it did not know of, it commits the active record at once, and the controller records
that afterwards. Until then the epoch is found just as one that [etcd has forgotten](#when-etcd-goes-backward). If they do show one, it
asks for a new proposal, which goes the long way. After an epoch of only two members, it waits for the controller unless both have vouched, since [the leader must know](#on-two-machines) of every successor that one of them never saw.

If this stops halfway, the next proposal starts again from the active epoch, and may find another end. So followers apply
and trim only up to a commit position that an active owner announced, and a write that entered the old log is answered
from the lineage of a successor that serves, or else with `-UNCERTAIN`.

A party remembers each proposal that seals it, and every later proposal must fence those too. So that they do not pile up while a shard waits,
an owner tells the parties to forget each one that is proven **abandoned**:

| Proof | Why it is one |
|---|---|
| Its owner says that no second member synced its open record | Nobody can have made it active. |
| It is fenced, and no answer has its open record | The same. |
| So many members know that their logs are whole, and lack its open record, that the rest could not commit | The same. If they only vouch, a salvage that loses nothing takes their word. |
| Its owner's disk has a note that it never opened, and the owner knows that its log is whole | The same, with the same salvage. An owner keeps such a note if all the other parties lie in one zone, and syncs its removal before it reports the opening. |
| All its parties answer, none has its open record, and two machines vouch that it never sealed them in the epoch before | It can't have fenced that epoch. This covers members that ran on folders that are gone. |

New members then fetch the older log in the background, [paced](failover.md#what-keeps-the-other-slots-moving) like replay. A former member keeps its records until the owner says that all
present members hold them.

A record that the deep files cover is still the last copy of its writes if those files are gone. So in each epoch, no node trims or drops records until the owner has seen a holder with all the files. Meanwhile they count as nobody's debt.
Once the logs of such shards take half of `debt_limit_bytes` on a member, or about a third of its disk's room, they refuse writes until the files are found. A backup also waits up to 10 s until its own disk has those files and a manifest that names them, so that an image of it lacks no write.

### When an epoch is fenced

An epoch has three **parties**: its members, and if those are only two, its merge node as a **witness**. A witness holds no
record, and only remembers who sealed it. Every member is a process that has reported to the leading controller, since an old
etcd lists processes whose disks may be gone. If no merge node is up, two members have no witness, and one that answers without vouching counts as none. Answers are counted by
machine, so a member and a witness on one machine count once.

| Answers | Enough? |
|---|---|
| Two from the very processes that the placement names | Yes |
| One from every party, and every member vouches | Yes |
| One from every party, two vouch, and all members but one know that their logs are whole | Yes |
| Two that vouch | Only with a [salvage](#salvage), or with [`trust_disks`](#going-on-without-a-member) |
| Anything else | No. Status names the nodes that the shard waits for. |

A node **vouches** if its data folder lists the process that the placement names. An empty, foreign or damaged folder
does not. Nor does one whose log ends before a [mark](#marks) that a peer has of that process. An image from the last moments of the process's life can still pass
for the real disk. So a restarted node counts at once only if every party has answered, and no member has lost its disk.

A member **knows that its log is whole** if it is still the named process, or if that process stopped in order. On SIGTERM a node acknowledges nothing more,
saves its log's exact end in `node/segments`, and then notes that in `node/identity`. So one lost disk costs no wait in a running cluster or after an
orderly stop, and takes a salvage after a power cut. Release 0.1.0 kept no such note, so its stops count as power cuts.

No change of epoch rests on a clock. Only a salvage that accepts a loss rests on the owners' [lease](lease.md). A wrong suspicion costs one epoch change.

### Marks

A node on an old image of its disk can't tell that by itself, so its peers remember how far it had got. A **mark** says that one process has synced its node's
physical log up to a position. Each member tells its owners, and an owner passes the marks of an epoch's parties to all its members and holders. They keep them in `node/marks`.

A mark leaves at once when writes are rare. Under load it is passed on at each slow tick, as the reply is, or less often by a node with over 50 peers, and is stored twice a second. No write waits for it.
Marks begin with `tercet upgrade` to version 3.

At each start a node notes where the log of its last process ended. A new owner compares that with the marks that the parties and the holders have. A node that falls short
no longer vouches for that process, and logs a warning that counts as damage. Marks forbid an opening and never permit one, since the last writes may have left none.
The node's true disk vouches again if it is put back.

### Going on without a member

After a power cut, a member that stays away may have the last copy of a write, if the disk with the other copy has gone back. So its shards wait until it returns, or until an operator runs
[`tercet salvage`](#salvage). Status names the member and the command. The same holds for a member that returns on an empty disk, or on an image that marks show.

With the cluster's setting `trust_disks`, such a shard goes on by itself if all of this holds:

- Two parties on different machines vouch, so their logs show no damage.
- No mark is beyond the log of either. For each that has restarted, a node on another machine has a mark.
  A witness, or a member of a proposal that it has no record of, may have been named too late for that. Then every member and holder of that epoch must answer, but for those on the absent machine.
- Every party and every holder that is up has answered, and nobody [knows of a later commit](#when-members-return-on-old-images).
- This has held for 45 s, in which the member could have returned. Status counts them down, and a new leading controller goes on with the count.

The leader then gives the waiver of a plain [salvage](salvage.md#the-operators-word), and the new owner checks the first three again. That covers a [lost tail](#when-the-tail-is-lost) too.
If every party has answered, and marks show one image and confirm the other logs, there is no wait.

Both the salvage and the setting assume that a disk keeps what it has synced, or else fails in a way that shows. They lose a write if all of these meet:

1. One of its two copies is on the absent member.
2. The other disk has dropped it though it was synced, together with its [end mark](#torn-or-damaged), as an image does.
3. No peer that answers has stored a mark or a commit position from after that write. So the write is from about the last second before the stop, or
   those peers were down or cut off when it was made, or their disks have gone back too.

A member that returns with records past the point where its shard went on sets them aside, and `TercetWritesLost` fires. Its note says whether it saw them commit. If it did not, they were in flight when the power failed,
and were never acknowledged unless a disk has gone back. Only an owner that never restarted can rule that out, and it raises no alarm.
`models/absent.pml` checks these rules.

### When members return on old images

Members that have all restarted may all vouch, and still lack writes that no mark tells of. So an epoch opens only if it goes on from at least the furthest commit that anyone else knows of:

| Who | Knows |
|---|---|
| The leading controller | The commit position in the owner's last report, about half a second old. It writes that to etcd with each change of epoch, and when the owner is down or no member reports. |
| A member or a backup | The last commit position that it was sent, or after a restart the last that it stored |
| Any holder of the files | The epoch that published its last manifest, and what that covers |

The new owner asks the epoch's holders only if no running member can tell, and waits for those that are up. The controller therefore gives such a shard to a write node that
reaches all of its members and holders, if one that is in good order does. A member or holder that the owner can't reach is asked through the leading controller. A shard whose log falls short
refuses until a true disk returns, or until `tercet salvage --accept-loss`. A plain salvage does not free it.

### On two machines

If there is no witness, or it runs on a member's machine, either machine has every committed record. But a proposal that etcd has forgotten may have sealed only the other one.
So the leading controller says in each proposal what it can rule out, and only that leader activates such a proposal.

| The leader | One machine's parties are enough if |
|---|---|
| Proposed the active epoch itself, and so knows its successors | They are the named processes, and there is a witness. With no witness, or after a restart, a silent machine takes a salvage, which loses nothing. |
| Has heard the epochs of every listed node | They vouch, their member knows that its log is whole, and the other machine answers without vouching. If that member has crashed, it takes `salvage --accept-loss`. |
| Neither | Never. The shard waits for the other machine, or for `salvage --accept-loss`. |

A new leader therefore starts a new epoch for each such shard, as soon as both members are up. And a leader that runs on a host with nodes [makes way](control.md#who-leads) for a controller on a
third machine, so that it outlives either.

### When the tail is lost

The furthest end may be on one disk only, and turn out to be damaged there. A sealed member reports the damage that it has found.
The epoch ends where the others do if the owner is still the named process and committed no further. It also does if every other member is, and ends
before the damaged record. If one of those has restarted but vouches, that takes [its peers' confirmation](#going-on-without-a-member) or a [salvage](#salvage). Otherwise the shard waits for another copy.

Damage may show only after the seal, or the tail's holder may die. So an owner whose epoch has not opened repeats its seals every
second. If they now give an earlier end, it asks for a new proposal.

### When etcd goes backward

A seal is synced, and each party reports every proposal that has sealed it. Any two proposals seal a common party, so a new
owner learns of those that etcd has forgotten. It seals them too, and continues from the latest in which it finds an active
record.

### Salvage

[`tercet salvage`](salvage.md) lets a stuck shard go on, and with `--accept-loss` also one that has lost writes.

When the answers would fence the epoch if every disk were true, a salvage needs no `--accept-loss`. It waives a silent party's answer, or takes a restarted member's word beside a lost disk,
and leaves out a [lost tail](#when-the-tail-is-lost) in the same way. That loses nothing unless a party runs on an old image or has lost its last write, and status says so.
If anyone [knows of a later commit](#when-members-return-on-old-images), it is refused.

## On disk

| Path in the data folder | Content |
|---|---|
| `node/identity` | Name, role, cluster id, shard count, the processes that it can vouch for, where the log of each ended, those of them that stopped in order, and the first nodes while the cluster is being created |
| `node/machines`, `node/time*` | How many machines the cluster has, and the time that the node last knew, for [its clock](time.md#the-clusters-clock) |
| `node/gateways` | The gateways that have [not been seen to stop](quarantine.md#a-new-folder). It may be lost |
| `node/archive` | The node's copy of the order to [archive](../../docs/archive.md) |
| `node/known` | The nodes that it has seen, for a [purge](purge.md#how-it-works) |
| `node/settings` | The node's copy of the [cluster's settings](control.md#the-clusters-settings) |
| `node/segments` | The log segments that must exist, how far each must reach, the checksum of its first sector, and the spare files, which a start does not read |
| `node/end` | The position that the log's last sync reached |
| `node/unreadable-since` | Since when read errors in the log have failed every start |
| `node/marks` | The [marks](#marks) of its peers, and the commit positions of its shards |
| `node/marks-spare` | The same, written in place while the disk has no byte free |
| `log/NNNNNNNNNN.log` | Segments of the one physical log that all shards share. With [`--wal-dir`](../../docs/runbook.md#give-the-log-its-own-device), they lie in that folder, with a `node/end`, a `reserve/` and a `set-aside/` of their own. `log` is then a file with the same random number as that folder's `pair` |
| `reserve/` | Files that keep [room for a start and a seal](sick-nodes.md#full-disks) |
| `top/`, `node/tops` | Runs of the top, and the [list of them](top.md#after-a-restart) |
| `deep/` | Deep files; see [file formats](../../docs/formats.md) |
| `manifests/` | Each held shard's [last manifest](deep.md#copying-and-repair) |
| `set-aside/` | Files that may be the only copy of what a [salvage](#salvage) gave up, or of blocks that a start could not read |
| `controller/cluster`, `controller/keepsake` | A controller's files: the [cluster that it serves](control.md#creating-a-cluster), and its [marks and list of nodes](lease.md#what-controllers-keep) |

A segment is a sequence of **chunks**. Each is one direct write and one sync, padded with zeros to 4 KiB. Each sector of 512
bytes holds 504 of the chunk's header and records, and then a stamp. Numbers are little-endian, and checksums are the low 32 bits of XXH3.

| Stamp | Bytes |
|---|---|
| Segment number; the top bit is set in a chunk's first sector | 4 |
| Checksum of the sector's other 508 bytes, plus its offset in the file | 4 |

| Chunk header, format version 2 | Bytes |
|---|---|
| Magic `TCWL` | 4 |
| Format version | 4 |
| Length, without stamps and padding | 4 |
| Where the previous segment ended | 4 |

| Record header | Bytes |
|---|---|
| Checksum of the rest of the record | 4 |
| Length of the body | 4 |
| Shard | 4 |
| Kind: writes, open, active, install, the node's own memory of the shard, packed writes, or the start of a [second](../../tests/formats/README.md#the-archive) | 2 |
| Whether the body begins with [receipts](receipts.md#layout) | 2 |
| Epoch number and nonce | 16 |
| Index | 8 |

The body of packed writes is the batch's size, in four bytes, and an LZ4 block. The owner packs batches of small writes
once; a standby never unpacks them.

Under a stream of small syncs, a new file grows by 256 KiB of zeros at a time, so that most syncs need not write its inode.
Segments of version 1, from release 0.1.0, have one checksum for each chunk and no stamps. They are read until they are empty, and then removed.

### Torn or damaged

A power cut may tear the last write, which was never acknowledged, so that needs no operator. But a node that starts with damage
stops [vouching](#when-an-epoch-is-fenced) for its past. A disk writes each sector whole or not at all, and that tells the two apart.

| A start finds | It counts as |
|---|---|
| A last chunk with some sectors that are blank, or soundly stamped in an earlier life of the file | Torn |
| A last chunk with a sector whose stamp is wrong; a bad chunk before a good one | Damage |
| A segment that is missing, or ends sooner than `node/segments` or the next segment says | Damage |
| A log that ends sooner than `node/end` says | Damage |
| A segment that begins otherwise than `node/segments` says, as when `log/` is a disk that was not mounted at the last start | Damage |
| A `node/segments` that is missing or fails its checksum | Damage |
| Up to 15 blocks of a segment that can't be read, while others can; or any number, once starts have failed for ten minutes | Damage. The segment is set aside, and a salvage reads it again |
| A read error on `node/segments`, or on more blocks of a segment, or on all | Nothing, since it may pass. The start fails and says why |
| A memory, open or install record that has a right checksum and does not decode | Damage |
| A bad last chunk of version 1 | Torn if a sector of it is blank or missing, and otherwise damage |

A chunk that the disk has blanked would pass for a torn one, so each sync leaves a second trace. The log's thread writes this **end mark** into the kernel's cache, which outlasts a crash of the process.
Another thread syncs it once the log has been quiet for 32 ms, or for two slow ticks after a sync at the tick. While writes go on, each chunk is the trace of the one before it, and `node/segments` is rewritten each second.
So a blanked write passes for a torn one only if it was among the very last before a power cut. An end mark whose write or sync fails is reported, and replaced by a new file.

On a full disk the new list borrows its room from the reserve. With no reserve, a list that lies within one sector is written in place.

A start reads and checks the whole log, eight segments at a time, from the disk and not from the kernel's cache. A last chunk that `node/segments` does not cover is written and synced again, since its first sync may have failed.

Damage is better found early, so a running node reads
its log from the disk every `scrub_every`, at about 4 MiB a second, and counts `log.scrub_found_damage`. When that or any other read
finds damage, it moves the segment's sound records to a new file, fetches the others again, and removes the segment.
A failed sync halts the process, and so does one of a segment that has been removed. A full disk or a lack of descriptors is retried, and is no damage.
Each second the node looks at the size of every segment, and takes one that is missing or cut short for a damaged one.
It also reads one block of the log past the kernel's cache. If it can read neither end of any segment, or the read hangs, the node is [named and relieved](sick-nodes.md), and its log no longer counts as a copy.

A read of the log that has taken 2 s is overdue. While there is one, the node asks others for records before its own disk, and tells a new epoch that the end of its log may be unreadable. It also gives its last 512 KiB of records from memory.
Records that only it has are then left out if they are known never to have committed, and are waited for otherwise.

A segment with a second hard link, as after `cp -al`, is never reused. If it is the one being written, the log moves on to a new file after the next sync.

A segment is freed when no record in it is needed. When under a third of the log is live, the live records of its sparsest
segments are copied to its head, up to 16 MiB a second: of those under an eighth live, or under a third once the log is larger than
`debt_limit_bytes`. So the files take at most the larger of that limit and three times the peak of live records, plus a few segments. A disk that is
[nearly full](sick-nodes.md#full-disks) keeps less.

While the [archive](../../docs/archive.md) is on, empty segments stay for as long as it lags, up to a quarter of `debt_limit_bytes`, so that it can fetch records that have been trimmed. They are nobody's debt or copy, and go when the disk runs short. Each trim's memory record says which records were committed, so a restart finds them again.

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### Commit

Each message costs its receiver a wake-up and a sync. So only one member, the owner's **partner**, gets each record at
once. The others get it shortly after its commit, or sooner if the partner is slow.

### Whose answers count

In a log of only two members, the merge node is a **witness**. It holds no records, but remembers who sealed it, and so
gives the third answer.

Even members that seem to have the same disks may all have gone back to images. So an epoch opens only if it reaches the
furthest commit that the controller, a backup or a merge node knows of.

### Going on without a member

On only two machines there is no independent third answer. The leading controller then gives it, since it knows of every
proposal that it has made itself.

### When etcd goes backward

An etcd that was restored or emptied may have forgotten an epoch. But seals are synced, and each member reports every
proposal that has sealed it. Any two proposals seal a common member, so a new owner learns of the forgotten ones. It
seals them too, and continues from the latest that has an active record.

### Torn or damaged

A disk writes each sector whole or not at all, so every sector of the log has its own checksum. A last write with some
blank or outdated sectors is torn. A wrong checksum, or a bad write before a good one, is damage. Small files beside the
log record which segments must exist and how far they reach, so a log that is cut short is damage too.

A running node also reads its whole log once in each `scrub_every`, and fetches damaged records again.

### Give the log its own device

| To | Stop the node, and |
|---|---|
| Change the device | Move the whole WAL folder, and change `--wal-dir`. |
| Go back to one folder | Replace the file `log` in the data folder with the WAL folder's `log`. Empty the WAL folder, and drop the flag. |
| Go on after the device is lost | Remove the file `log` from the data folder, and give an empty WAL folder. This counts as a lost disk. |
| Replace the data disk | Empty the WAL folder too. |
| Move the data folder, or start a copy of it | Remove the file `used-by` from the WAL folder that it is to use. |
