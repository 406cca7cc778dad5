# Purge

Area: security. Kind: decision. State: current.

## The problem

A tester deleted a value and found it on disk in six places 13 minutes later. Merges run only when they free enough, log segments and spare files are reused without being cleared,
and an idle log never leaves its segment. So no wait is long enough.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where is the progress kept? | In etcd. It can go back, and can't change together with a shard's runs. A mark on each run would have needed a rule for every merge. | One small record in the manifest. Controllers and nodes store nothing, and after a restart they only look again. |
| When are a shard's values clean? | When no value file has dead bytes. Under ingest or expiry every merge makes new ones, so this might never hold. Forbidding other merges would hold hand-offs back. | The merge of the tables fixes a list of files. The list only shrinks, and ordinary merges go on. |
| How does a node know that old files have gone? | Asking each part that may hold one: sweeper, spares, readers, copies, uploads, saved tops. The next such part would be forgotten, and the purge would then lie. | Listing the folders. A forgotten part makes the purge wait. |
| Does the log wait for the archive? | Not at all, which would risk a gap at each purge. Or for ever, so that a broken archive stops erasure. | Up to 30 s at first, and for ever since [K36](bugs/K36-a-purge-left-a-hole-in-the-archive.md). |

Two places were found by reading, and not by a test. A receipt holds the reply of `GETDEL`, and each checkpoint repeats it until the gateway settles it, so the cut waits for that.
And an old epoch's uncommitted tail can have indexes beyond the cut, so a goal names an epoch too.

## What failed

- 400 seeds under faults found no secret left behind, but two wrong endings. A leader on an emptied etcd refused the command for lack of an upgrade, since it had heard only blank nodes; it now waits until it knows all nodes.
  And a restart can leave a `.part` file beside the finished copy of the same file, until that is merged away. The purge waited for it for ever. Its bytes are those of a clean file, so it is now excused.
- The first slices took half of the free room each, as ordinary reclaims do. But they came back to back, and replaced files stay for a second or more. With 40 MB of values and 20 MiB free,
  the disk fell to 0.1 MiB and 338 writes were refused. A purge now uses only a quarter of what is left before any holder would count as full. If not even one file fits into that, it moves one file every 10 s.

## Figures

On a busy machine, with 1,024 shards and 100,000 writes a second of a million keys, a purge took 28 s. No write failed, and the worst pause was 198 ms. 17 s of it went to the cuts, which are limited to 32 shards of a node at a time.

## Expired data among many shards

With 1,024 shards on a write node, a shard's turn to hand over comes every 8 minutes. Expired data waited twice for that: the time of day reaches the manifest only past the top's writes, and the merge node called a shard quiet only after
four thirds of a round. Dropping both waits outright would make a shard whose keys expire all the time hand over every few seconds, and rewrite its tables for every tenth. So the owner hands over early only for a twelfth of the shard,
and the early merge needs half to have expired, or nothing more to be about to.

## Under load

Testers saw purges take over 15 s, and did not wait for their end. We ran four in a row under 20,000 writes a second in 64 shards, and four under 1,000 a second of the history mix in 16.
All eight ended while the load ran: the first of each after 8 and 4 s, and the others after 13 s. In those that we read, the shards were merged within 2 s, and most of the time went by until holders had removed old files. There were no faults.
