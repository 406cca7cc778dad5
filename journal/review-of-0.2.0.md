# A review of 0.2.0

Area: testing. Kind: check. State: of its time.

**Problem.** Much of `src/` changed at once between 0.1.0 (cff0c24) and 0.2.0, and each change was tested mostly by itself. A language model
that had written none of it read the changes for lost writes, wrong answers, crashes and hangs, above all where two of them meet. No person took part.
It read five areas: ceilings and `Peek`, saved tops, the directory and dead ranges, the shorter epoch change, and cold reads. It did not
read placement, the judging of sick nodes, the migration from 0.1.0 or the format of the log's sectors.

## Proved and fixed

Each test failed before its fix.

| Fault | What met | Test |
|---|---|---|
| A scan across tags could miss a key that existed at its cut | Dead ranges, and the remembered gaps of the deep levels | `Top.AGapThatALaterScanFoundHidesNoKeyFromAnEarlierOne` |
| A shard was down for 2.7 s, in simulated time, after a change of epoch | Holds on commits, and the owner that changes epoch in one sync | `ScanInEpochChange.AHoldDoesNotKeepTheNextEpochFromServing` |
| A holder's memory grew with its queue of cold reads | Searches that run in rounds, and a bound on the queue that was made for searches that hold nothing | `ColdReads.FewOfALongQueueOfSearchesHoldPieces` |

**The gap.** A range in which the deep levels had no key holds only for later pins. In 0.1.0 a snapshot looked gaps up when it was pinned, so that
went without saying. Dead ranges split a scan into stretches, and the look-up moved to the start of each stretch, which comes when the snapshot is read. By then a key
may have been deleted and handed over, and a later scan may have noted the gap, all before the top's floor moves. A gap now carries the position of
the pin that found it. Looking all stretches up at the pin would do as well, but would again leave the rule to the order of two calls. The test is of one top; no whole cluster was made to show it.

**The hold.** A shard whose commit is put off is marked, so that its batch is not searched again at each acknowledgement. The mark outlived the
epoch, and put off the next one's active record. When the hold ended, only an epoch that serves was resumed, and no further acknowledgement was due. The shard
waited until the controller took it for stalled. The new epoch has to open within one hold of 20 to 80 ms, which the shorter change makes likely. Now a record with no writes never waits
for a hold. Dropping the mark at the seal was the other choice, but the pacer counts the marks, and would have needed telling too.

**The queue.** Each round of a search went to the back of the workers' queue, so a long queue advanced abreast. Of 20,000 searches of three rounds, 18,768 held
pieces at once. By arithmetic, a query of 32 keys whose filters and indexes are not cached holds about 400 KB, and 65,536 queries may wait. No process was driven to that size. Now 1,024
searches are under way, which is more than the 16 workers take in batches of 48 pieces. The effect on the rate of cold reads was not measured.

## Suspected, and left

Neither has been reproduced.

- A running top is rebuilt only after a salvage that leaves a gap in the lineage. A salvage that only waives a silent party, while another runs on an old image
  of its disk, can give committed indexes to a new epoch with no gap. That loss is documented. But a backup with no vote that had applied those
  records would go on showing them, and skip the new ones, until a hand-off passes them. 0.1.0 has the same check. Saved tops compare epochs, and are safe.
- A roll call asks the members that the map names. If an owner has changed epoch by itself and replaced both other members, and no controller is left to record that,
  scans across shards should fail until one is back. They would not answer wrongly.

## Looked for, and not found

| Question | Why it holds | How that is known |
|---|---|---|
| Can a ceiling pass a late message? | A key's last write was either given to this top, and so is in the recent versions, or lies under the ceiling of the unseen keys. That is dropped whenever a top skips or inherits records. A run of 0.1.0 makes it unknown. | Reading |
| Can a search skip a run that hides a higher version? | It skips only the oldest runs, and only when nothing lies under them. | Reading |
| Can a kill leave a listed run with another file's bytes? | It can, since a new file is renamed only after it is written. Every checksum is seeded with the file's id and the offset, so the owner rebuilds its top, even if nobody reads it before the hand-off. | `RestartInDebt.RunsThatHoldAnotherFilesBytesAreNotHandedOver`, which is new and passed at once |
| Can the directory lack a tag? | Writes are noted from before a shard is listed, and every change of epoch unlists it. | Reading |
| Can a wrong guess at an opening commit? | No active record is written before the seals agree with it. | Reading |
| Can an empty roll pass for an unchanged one? | The codec keeps an empty list apart from none. | Reading |
| Can a spare be written over during a cold read? | A piece holds its file, and a file becomes a spare only after its last handle. | Reading |
| Do cold reads work with no AIO? | They fall back to `pread`. | `strace -e inject=` failed `io_setup`, `io_submit` and `mincore` in turn under `DataFolder.ReadsTogether*`. All bytes were right; without AIO only its check on the page cache failed. |

# A second review

Another language model, which had also written none of the code, read what the first had left: the log's sectors and list of segments, the migration from 0.1.0 and the
new assertions, logged time, walks with `SCAN`, and the judging of sick nodes. No person took part. It was one short reading, and it ran no real cluster.

## Proved and fixed

Each test failed before its fix. Each is of one part; no whole cluster was made to show the fault.

| Fault | What met | Test |
|---|---|---|
| A whole segment of 0.1.0 was read as damaged, and its records were dropped | Stamps as the sign of version 2, and any bytes at all in version 1 | `LogEnd.ASectorOfVersionOneThatPassesForStampedCostsNoRecord` |
| `SCAN` passed over a shard with no placement, and gave no error | Walks, and a map that is rebuilt after etcd was lost | `Scans.ScanDoesNotPassOverAShardWithNoPlacement` |
| In a full cluster, a holder that was down for a while never got its shards back | Full nodes take no new shards, and only a merge frees a disk | `Capacity.AFullHolderThatReturnsGetsBackTheShardsThatNoOtherCouldTake` |

**The segment.** A file counted as version 1 only if none of its sectors had a right stamp. One sector in 2^32 has one by chance, so one segment of 64 MiB in 33,000 did:
about 3% for an upgrade with 1,000 segments. The node then vouched for nothing, so the cost was a copy, or a stuck shard if it had the only one left. A client's value could do the same. Now a
sound first chunk of version 1 decides, whose header no client writes. The old test remains for a file whose first chunk is bad.

**The walk.** A shard whose owner is down was already listed by every node, so that the walk fails. One with no placement was listed by none. It has keys when etcd was lost
and the nodes that know it are down. Now every node lists it, and the walk waits for an owner or gets `-CLUSTERDOWN`.

**The full holder.** A merger that is down for 1.5 s is dropped. If the other merge nodes are full, its shards have no merger, and when it came back full it was passed over too. No deletion could then be merged.
The only backup fared alike. Now a full node that lost a shard while it was away is the last resort for that shard. Any full node would have been simpler, but
one that lacks the files would spend its reserve on copying them. Only the leader's memory says who held what, so the fault remains if the leader changes in between.

## Suspected, and left

None has been reproduced.

- A cursor does not name its node. If a node with another name takes over an address in the middle of a walk, the client goes on there, and misses the rest of the old node's shards.
  Since mended in part: a node now also lists the shards of any listed node that had its address. A removed node's address is forgotten, so that case remains, and the manual says so.
- A first chunk of 0.1.0 that a power cut tore in a new file counts as damage, since its sectors have no stamps. That errs on the safe side.

## Looked for, and not found

All by reading.

| Question | Why it holds |
|---|---|
| Can an old sector of a reused file pass for a new one? | The rename is synced before the first write, and a start numbers on from the highest file or spare. |
| Can a segment be listed as a spare too soon? | The list is saved after the records that replace its own are synced. |
| Can bytes of 0.1.0 begin with `80 00`? | Each such struct begins with a varint, and that release wrote none padded. |
| Can a placement or a manifest of 0.1.0 trip an assertion? | That release kept the same rules for machines and for the order of runs. Records from etcd are checked before they are used. |
| Can a merge forget a version that a read would still show? | It goes by the committed manifest's time, and a copy is pinned no earlier than what that manifest covers. |
| Can a write be decided by a time that is not logged? | A row that the clock ages puts a stamp in the same batch. |
| Can slowness take every node of a role? | A node is cut only while half of its role stays sound, and repair falls back to slow owners and members, and then to any that are alive. |
