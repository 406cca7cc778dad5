# Waiting for a holder that reboots

Area: control. Kind: decision. State: current.

## The problem

A backup that was down for 20 s lost its shards. A server takes minutes to reboot, so every reboot began a copy of all that it held, which is a terabyte at the size that we plan for.
Each shard that had finished by its return was verified on all its holders, deleted from the returning node, and copied back for balance. We knew this from the code, and not from a run of that size.

## Options

| Option | |
|---|---|
| Raise the 20 s to ten minutes | Only reasoned. The old rule asked whether another holder could take new files, and not whether it had the old ones. A shard with a half-filled merger would have sat on one copy |
| Name a substitute at once, which takes new files and puts off the old | Only reasoned. New files would have three copies, but holders would need a new state, and so a new version of the formats |
| Keep the backup listed, shard by shard, while the others are sound | Chosen. It is one function, `CanWaitFor`, and nodes need to know nothing of it |

So new files have two copies during the wait, as the old ones do. The log has three, since the vote moves at once.

## Decisions inside it

- **Only evidence ends a wait.** A new leader or a new epoch knows of no whole holder for a moment. Taking that for a lack would end every wait when the rebooting machine also has the leader or the owner, as it does in the runbook's layout. A holder counts as lacking once its owner has had a second to hear from it.
- **The clock is in etcd,** in steps of 10 s. In the leader's memory it would start anew with each leader, and a backup in a crash loop would be awaited for ever. It is cleared when the node has been up for 10 s and lacks nothing. Time with no leader is not counted, and each change of leader can lose one step.
- **A node that wants to delete its files ends the wait.** An owner releases a former holder only when all listed holders are whole. So a drain or a full disk would have waited ten minutes for an unrelated reboot.
- **A backup that nobody can replace stays listed too.** Dropping it costs no copy, but has the others verify everything twice, and its release can beat its return to the placement. Status excuses it after 20 s, so such a cluster is `healthy` as soon as before.
- **A backup that was only cut off** never saw a new epoch, and took all that it had missed for live files, which have no cap. More than four missed manifests now make them history.

## What it costs

For ten minutes a shard has two copies where it would have been gaining its third. [spread.md](spread.md) has the odds.

A move of another holder for balance also ends that shard's wait, since the new holder lacks files.

## Merge nodes

At first a merge node's files moved after 1.5 s, because hand-offs need a merger. We believed that a node which returned had the copies to its substitutes dropped. It did not (SZ2): after 4 s away, holders read 3.9 to 4.2 times the node's data, which would take hours at 2 TB.
The substitute went on pulling until its release. And each new former holder had all three holders verify whole shards, once for the node that left and once for its substitute.

| Option | |
|---|---|
| Keep it listed, as a backup is | Only reasoned. Ten minutes without hand-offs is far more debt than a write node may have |
| The substitute decides alone, from the map | Only reasoned. It can't see a drain or a replacement, its clock would start anew with each restart, and status could not say why |
| A substitute takes the hand-offs at once, and the map tells it to defer the old files | Chosen. The rule is the same `CanWaitFor`, with the same clock. An older node ignores the flag and copies |

The substitute can't merge the old files, so garbage grows on every holder. So it ends the wait itself once its new files are a quarter of the old, a holder is short of room, or a purge runs. A shard of under 1 MiB does not wait at all.

Four more things had to change before nothing old was read:

- **Audits wait too.** No former holder can be released while the substitute lacks files.
- **An audit reads only what the former holder has.** It asks, and reads everything if it gets no answer. What that node pulls later is checked against its hash as it arrives, so it came from a sound copy.
- **The node gets all its shards back.** The balance would give it an even share, and leave the rest to be copied.
- **The owner's manifest can outrun the map.** We had taken that race for too short to matter, and the simulator did not show it. On real processes it read 11 to 16 MB of 262, since an audit's first reads begin at once. For 2 s a holder now defers while its map is behind its epoch. SZ2 then read 0.2 MB.

A new leader knows no former holders. It keeps what the map said until the owners report, and then notes which unreleased nodes it sees down. Our first version forgot the second part, and copied everything as the node returned.

What is left: if a leader takes over and the node is back before that leader has seen it down, its shards are copied. During the wait the shards' old files have two copies, and status is not healthy.

### A second look

`verify --without` the absent node could not end before the wait did, since the substitute never became whole. A verification now ends the wait.

On real processes every key read back right after a freeze under overwrites, a return with an old disk, a backup's loss during the wait, and a substitute of 0.5.0. Overwrites ended the wait within two seconds. A snapshot and `remove` ended during one, and a purge merged every shard and then waited for the absent node, as it must.

Five rules were taken out in turn. The tests caught the loss of the deferral, of its bound on garbage, and of its clock. None caught an audit that read nothing, so there are now tests of rot on either backup.
`TheLossOfABackupEndsTheWait` passes without the line for a second failure in `AwaitedMerger`, so that line has no test of its own.

## Checks

`tests/whole/reboot_test.cc` has each way in which a wait ends. In the sweep, `reboot` takes a backup away about 20 s before the other faults, which may destroy a further disk if status allows it.
Before the backup returns, the disks must show two copies of every shard that still waits by choice, and status must count every shard that has one.
