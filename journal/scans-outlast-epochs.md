# Scans that outlast changes of epoch

Area: scans. Kind: decision. State: current.

## The problem

A scan across shards needed all 1,024 epochs to stand still from its first message to its last. In a resize some shard is
nearly always changing, so a `RANGE` failed and tried again until it met a gap. After 1.5 s it asked the controller for a
pause in all moves. It also waited for every new owner to replay its log, and for a request to a dead owner to time out.

## What a scan needs

For each shard, it needs a snapshot, and proof that nothing in the range committed between that snapshot and one moment
that all shards share. That moment is when the checks are sent. An unchanged epoch is only one such proof.

| Option | Verdict |
|---|---|
| Wait in `Locate` for the shards that are changing | Others begin to change meanwhile. With overlapping moves it never ends. |
| Cut a moved shard again at its new owner, and check all again | This was the plan. It fails in the same way: each round waits out one move, and the next has begun by then. |
| Have the heir take the snapshot as it begins to serve | It ends after one change. But the heir has no tags and no top yet, and the old owner has both. |
| **Cut a sealed shard at its old owner, and have the heir vouch for it afterwards** | Chosen. The common moment is fixed before any waiting, so a scan waits for one change at most, and holds no write meanwhile. |

The rules, each with its flag in `models/cut.pml`:

| Rule | Flag |
|---|---|
| An owner that stays goes on with its cut, and counts the tail that the change commits | `NO_TAIL_OF_OWN_EPOCH` |
| An epoch is reported as ended only once its owner is sealed | `NO_WAIT_FOR_SEAL` |
| A batch that is in doubt at the seal counts as written | `NO_TAIL_AT_SEAL` |
| So does one that the old owner commits after the check | `NO_WATCH_AFTER_CHECK` |
| An ended epoch must be vouched for | `NO_VOUCHING` |
| The heir's epoch directly follows it in the log | `NO_DIRECT_SUCCESSION` |
| The heir began to serve after its own cut, which watches all that the node commits | `NO_HEIR_SINCE_CUT`, `NO_WATCH_AT_HEIR` |
| An heir that was not cut began after it was first asked | `NO_HEIR_SINCE_QUESTION` |
| The heir's epoch is confirmed | `NO_HEIR_CONFIRMATION` |

With heirs the model has no error in 40 million states, or in 35 million on backups. Each flag gives a counterexample.

Two of these rules looked needless at first. A deposed owner can commit a held record after the check, though its heir
showed that record to clients before it. And an heir that begins to serve after the check may have been replaced before it.

A scan waits up to 4 s for an heir. The first limit was 1 s, and refused scans in an orderly stop with disks that took 100 ms.

## Who answers for a shard

The first design settled that in `Locate`. But a survey can lie between locating and cutting, and any heir that began to
serve in that time would have failed the scan. So each node cuts all that it holds, whatever the map says, and tells how
that differs from what it was asked. If two nodes cut one shard, the later epoch counts, and the other's snapshot is left
out of the fetch. That choice needs no proof, since whichever cut counts is checked.

## After a failover

- The pieces of a shard that is replaying are pinned on a backup, at the owner's commit position.
- A scan stops waiting for a node once the map has it down and gives it no shard. `Suspected` was not enough: it is true
  of a silent node only if that node is watched.
- Scans wait for a listing of tags only if more than 64 shards lack one. It was 8, so most moves made them wait.

## Results

A local trial, run once, with old and new side by side on a machine with a load of 130 on 32 cores. Each had six write
nodes, 1,024 shards, a million tags, 10,000 writes a second, and one client asking for ten meters. The new program also had
the [lists of tags](tag-lists.md), so the two gains are not told apart.

| Slowest `RANGE`, ms | Before | After | Attempts that failed, before and after |
|---|---|---|---|
| A write node joins | 149 | 68 | 12, 2 |
| One is drained | 514 | 157 | 4, 1 |
| One is killed | 1,604 | 532 | 18, 14 |

In the simulator, scans during moves that leave no gap now end with no pause in the moves (`ScanInResize`).
A trial with 20 million tags did not finish its preload on that machine, so that size is not measured
([why](tag-lists.md#trials)).

## Links and messages

A gateway sent a scan to the owner of any shard, and that node then kept two links to every owner. All gateways now use
the nodes of the same four shards, and any other only if the chosen one can't be reached.

Each owner confirmed its epochs with every node that shares a log with it. With eight standbys that is about eleven
messages and their replies, on every owner, for every scan. It now asks first the few members whose last rolls had all its
epochs between them, and the others after 2 ms. A `RANGE` of ten meters then cost nine otherwise idle owners 3.3 ms of
CPU in all, against 4.2 (one local trial, side by side, on the same busy machine). The profile is flat, and over a third of
it is the kernel's. So the next gain is in fewer messages: locating could be skipped when the last scan found all in order.

The plan was to drop the roll call and confirm as reads do. By reading, that takes a wait in each shard's leader, 114 on
each owner for each scan, and a message to each partner. It was not built.

## The lull came back

The pause in the moves was dropped with this change. A later trial in the simulator scanned 1,000 meters that took 2,000
writes a second, while three write nodes joined 512 shards. Most shards were then sealed with a write in the range under way.

| Slowest scan of two seeds, s | No lull | Lull |
|---|---|---|
| Disks of 70 ms | 2.9, 4.5 | 2.7, 2.5 |
| Disks of 100 ms | 1.9, 2.2 | 1.9, 2.2 |
| The same, links of 3 ms, and long turns | no answer in 5 s, 3.1 | 2.8, 3.1 |

With disks of up to 20 ms and ten times the writes, no scan took half a second. So the lull is back for the slow case. A scan
asks for it only after 1.5 s, and only if a change of epoch has failed one of its attempts. Nodes of 0.5.0 ask for it too.
`ScanInResize.AWideOneIsNotRefusedThoughItsRangeIsWrittenAllTheTime` is the last row. The better cure is for the heir to say
which of those writes committed, and for the old owner to lay them over its snapshot. That was not built.

No lull holds the changes of an orderly stop. With 2,048 shards and disks of 100 ms, a scan of a written range was refused
after 6 s with each of three seeds. In a lull those changes now get the places of a failover again, and it is answered
in 4.6 to 4.9 s (`ScanInOrderlyStop.IsAnsweredThoughItsRangeIsWrittenToo`).

## What held

These are local trials, each run once.

| Trial | Result |
|---|---|
| Recorded histories on 64 and 256 shards, with kills, freezes, partitions, resizes, purges, wiped and damaged folders, and a salvage | 2.4 million requests, 8,000 of them scans across shards, and no rule broken |
| 400 seeds of the simulator with kills, pauses, deposed owners, joins, removals and slow disks | None failed. An heir vouched in 227, and a replay was spared in 134 |
| A roll from 0.5.0 and `tercet upgrade`, with each `RANGE` compared with a model, beside `tercet probe` | No wrong answer and no error |
| 3,000 rows that take 30,000 writes a second, on 1,024 shards: the slowest scan in a join, a drain and a kill | 0.45, 0.57 and 0.16 s, against 1.66, 0.66 and 0.23 s before. Both had no error, and the new one had no lull |

A third history, of 1.5 million requests on 256 shards, had no wrong answer. But status was never healthy in the 120 s after its
faults, since a few shards' backups always trailed their newest files. The machine's load reached 350 meanwhile. The same seed on a quieter machine
healed in time, with the old program and the new, so the load is the likely cause.

## What is left

- A write in the range that is in doubt at a seal spoils every cut until that shard serves again. A range that takes a
  tenth of all writes meets one at most moves, and so still needs a gap between them. If the changes under way take over 4 s, it is refused.
- A shard that changes twice during one scan fails that attempt.
- An owner of 0.5.0 fails a scan at any change, as before.
