# Scans

These are the [journal](../README.md)'s pages on scans across shards, and walks over all keys.

## Causes that recur

- A walk depended on which node had which slots, and that changed under it: [W3a](../bugs/W3a-a-walk-missed-keys.md),
  [W3c](../bugs/W3c-a-walk-across-swapped-addresses.md), [W3d](../bugs/W3d-a-walk-across-a-rebuilt-etcd.md),
  [RD1](../bugs/RD1-a-walk-missed-keys-after-a-switch.md).
- One request did unbounded work in one turn, or held unbounded memory:
  [S4](../bugs/S4-one-big-scan-gets-a-node-failed-over.md), [S5](../bugs/S5-a-scan-over-large-deep-values.md),
  [TC4](../bugs/TC4-pipelined-scans-felled-every-write-node.md).
- A time limit counted waits that were no fault of the scan:
  [PL2](../bugs/PL2-pipelined-paced-scans-were-refused-in-a-resize.md),
  [RD7](../bugs/RD7-paced-scans-were-refused-in-a-resize.md), [SP1](../bugs/SP1-yielding-made-a-long-scan-fail.md).

<!-- scripts/index_journal.py writes the rest of this page. -->

## Pages

| Page | Kind | State |
|---|---|---|
| [Counts, and conditions on EXEC](../counts-and-conditions.md) | decision | current |
| [Scans behind many deletions](../dead-ranges.md) | decision | current |
| [Scans that fail take turns](../failing-scans.md) | decision | current |
| [Keeping a shard's tags across epochs](../kept-tags.md) | decision | current |
| [Why a new owner is slow for a minute](../new-owners.md) | decision | current |
| [Scans across shards: the cut, the directory and the roll call](../scan-cut.md) | decision | current |
| [A small range in two round trips](../scans-in-two-round-trips.md) | decision | current |
| [Scans that outlast changes of epoch](../scans-outlast-epochs.md) | decision | current |
| [Scans yield to writes](../scans-yield.md) | decision | current |
| [Lists of tags in the files, and a smaller directory](../tag-lists.md) | decision | current |
| [SCAN while shards move](../walks.md) | decision | current |
| [Scans across shards](../details/scans.md) | reference | as of 016d6a7b |

## Bugs that are not wholly fixed

| Bug | State |
|---|---|
| [H25, X1. A scan never got past many remembered deletions](../bugs/H25-X1-scans-behind-remembered-deletions.md) | fixed in part |
| [LOG4: A backup gives up a long read of one tag](../bugs/LOG4-a-backup-gives-up-a-long-read-of-one-tag.md) | open |
| [LOG6: Scans fail while a shard moves to a new process of 0.5.0](../bugs/LOG6-scans-fail-while-a-shard-moves-to-a-new-process-of-0-5-0.md) | open |
| [LOG7: A backups-only scan is read on the owners](../bugs/LOG7-a-backups-only-scan-is-read-on-the-owners.md) | open |
| [UC5, UC9. Deadlines beside a page refused it, and expiry stretched a scan past its limit](../bugs/UC5-UC9-scans-beside-deadlines.md) | fixed in part |
| [WIDE2: A range waits for owners that have none of its keys](../bugs/WIDE2-a-range-waits-for-owners-that-have-none-of-its-keys.md) | open |

## Fixed bugs

| Bug |
|---|
| [C32. Pipelined scans each waited their own 6 s if a failing read stood between them](../bugs/C32-reads-between-scans-made-each-wait-again.md) |
| [C33. A holder that served one hot shard's scans was taken to be short of CPU](../bugs/C33-a-holder-that-served-scans-was-called-slow.md) |
| [CN5. A count of a million fresh keys of one tag ran out of time](../bugs/CN5-a-count-of-fresh-keys-ran-out-of-time.md) |
| [Many ranges beside a large write in them get nodes found down (FK2, FK3)](../bugs/FK2-ranges-beside-a-large-write-fell-nodes.md) |
| [GC1 and GC2. Walks that never ended, or ended early](../bugs/GC1-GC2-walks-that-never-ended-or-ended-early.md) |
| [GM2. The paced scans of closed connections still ran](../bugs/GM2-scans-of-closed-connections-were-charged.md) |
| [K13. With thousands of shards, scans were refused after an orderly restart](../bugs/K13-scans-are-refused-while-many-shards-move.md) |
| [LD4. `DBSIZE` at a node left out a shard that arrived during the count](../bugs/LD4-dbsize-missed-a-shard-that-arrived.md) |
| [LOG1: A scan showed a key as absent seconds after its relative expiry began to run](../bugs/LOG1-a-scan-passed-a-late-relative-expiry.md) |
| [PL2. Pipelined paced scans were refused in a resize](../bugs/PL2-pipelined-paced-scans-were-refused-in-a-resize.md) |
| [PL3. Commands behind paced scans failed in a failover](../bugs/PL3-commands-behind-paced-scans-failed-in-a-failover.md) |
| [R14. Stock tools could not count a node's keys](../bugs/R14-stock-tools-cannot-count-keys.md) |
| [R31. Pipelined scans each waited their own 6 s](../bugs/R31-pipelined-scans-wait-in-turn.md) |
| [R39. A roll call asked members that the owner had replaced](../bugs/R39-a-roll-call-asked-the-old-members.md) |
| [RD1. A walk missed keys after a switch to fewer shards](../bugs/RD1-a-walk-missed-keys-after-a-switch.md) |
| [RD2. A page of 380 bytes was refused as over 64 MiB](../bugs/RD2-a-small-page-was-called-too-large.md) |
| [RD4. A walk over two gateways went round for ever](../bugs/RD4-a-walk-over-two-gateways-never-ended.md) |
| [RD5, RD3, RD6. Scans judged deadlines at the wrong moment](../bugs/RD5-RD3-RD6-scans-and-deadlines.md) |
| [RD7. Paced scans were refused in a resize](../bugs/RD7-paced-scans-were-refused-in-a-resize.md) |
| [S10. A legal page of millions of deep keys was asked for again and again](../bugs/S10-a-page-that-outgrows-a-peer-frame.md) |
| [S13. A hand-off took a long scan's snapshot away](../bugs/S13-a-hand-off-took-a-long-scans-snapshot.md) |
| [S14. During an upgrade, a small page was refused as larger than 64 MiB](../bugs/S14-a-small-page-refused-during-an-upgrade.md) |
| [S4. One big scan got a healthy node failed over](../bugs/S4-one-big-scan-gets-a-node-failed-over.md) |
| [S5. One scan over large deep values took gigabytes on every holder](../bugs/S5-a-scan-over-large-deep-values.md) |
| [S7. Pages that waited for a slow reader were charged to no budget](../bugs/S7-pages-for-a-slow-reader-have-no-budget.md) |
| [SL4. Paced scans at backups outwaited an outage](../bugs/SL4-paced-scans-at-backups-outwaited-an-outage.md) |
| [SP1. A few writes made a long scan of far holders fail](../bugs/SP1-yielding-made-a-long-scan-fail.md) |
| [A long scan skipped a key of its snapshot](../bugs/TC2-a-long-scan-skipped-a-key.md) |
| [Pipelines of `DELPREFIX` felled every write node in turn](../bugs/TC3-pipelined-deletions-felled-every-write-node.md) |
| [Pipelines of `PREFIX` felled every write node in turn](../bugs/TC4-pipelined-scans-felled-every-write-node.md) |
| [TL11. Unread replies held up other counts](../bugs/TL11-unread-replies-held-up-other-counts.md) |
| [TL5. A reload of the gateway started a whole walk over](../bugs/TL5-a-reload-started-a-walk-over.md) |
| [UL8. Scans of one tag, in a surge with a failover, take write nodes to 2 or 3 GiB](../bugs/UL8-scans-in-a-surge-swell-write-nodes.md) |
| [W2. `READONLY LOCAL` went backward after `SCAN`](../bugs/W2-a-local-read-went-backward-after-scan.md) |
| [W3a. A long walk with `SCAN` missed keys](../bugs/W3a-a-walk-missed-keys.md) |
| [W3b. A walk over the backups missed a restarting one's keys](../bugs/W3b-a-walk-missed-a-restarting-backup.md) |
| [W3c. A walk missed keys when two nodes swapped addresses](../bugs/W3c-a-walk-across-swapped-addresses.md) |
| [W3d. A walk missed keys when etcd was rebuilt](../bugs/W3d-a-walk-across-a-rebuilt-etcd.md) |
| [W3e. A walk missed keys when a removed node's address was used again](../bugs/W3e-a-walk-across-a-reused-address.md) |
| [W3f. `scanIterator` of node-redis missed keys after a kill](../bugs/W3f-scan-iterator-after-a-kill.md) |
| [W3g. `scanIterator` of node-redis missed keys with no fault](../bugs/W3g-scan-iterator-after-a-removal.md) |
| [W3h. A walk over a half-created cluster missed keys](../bugs/W3h-a-walk-over-a-half-created-cluster.md) |
| [W3i. A node with an older map than the client's ended a walk without a dead node's keys](../bugs/W3i-a-node-with-an-old-map-ended-a-walk.md) |
| [X6. A walk over the backups missed keys with the default number of copies](../bugs/X6-a-walk-missed-two-restarting-backups.md) |
| [X7. A walk missed keys when etcd came back older](../bugs/X7-a-walk-across-an-older-etcd.md) |
