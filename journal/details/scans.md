# Scans across shards

Area: scans. Kind: reference. State: as of 016d6a7b.

A `PREFIX` or `RANGE` whose bounds do not share one `{tag}` covers every shard. The node that receives it gathers one
atomic snapshot, with one message to each node at each step. The code is in `src/scan`, and the model in `models/cut.pml`.

| Step | What happens |
|---|---|
| Locate | Each owner says which of its shards may have keys in the range, and that it is ready. |
| Narrow | A range of many tags is narrowed to the page. The node takes as many tags as its last page needed for so many rows. For a longer page, or keys without tags, a *survey* has an eighth of the shards list a few keys each, which shows about how far the page reaches. A node's first survey, and one after a page has fallen short, asks all shards. |
| Cut | Each owner puts off commits in the range, and takes a snapshot of each tag or shard that has keys in it. |
| Check | Each owner ends its cut, says whether a write in the range committed during it, and confirms its epochs. |
| Fetch | Beside the check, the snapshots are read and merged, in [steps](#steps). |

The checks are sent only after every owner has cut. If they all pass, no shard's part of the range changed between its
cut and that moment, so the snapshots are all the state at that moment. An owner that restarted or forgot
the cut fails the check. If an epoch has ended, [its heir must vouch](../scans-outlast-epochs.md). An owner confirms all its epochs with one small message to each node that shares a log with it
(`log/recovery/roll_call`).

If a narrowed range has fewer than `LIMIT` rows, the scan starts again with a survey for a wider one. A survey that meets very many
keys, live or deleted, gives up, and the whole range is cut, unless an owner of 0.2.0 has found its piece too large.
Unanswered requests are repeated, and other failures are retried with the current placement. Locating asks at most 64 owners at a time, so that
opening links to hundreds does not hold up the node's heartbeats.

Every attempt costs all owners something. So after one fails, that node's scans go one at a time, with growing pauses, until one succeeds.
After a cut that an owner answered later than a hold may last, the next cut holds no writes and only watches.

An attempt fails while a shard is sealed with a write in the range under way, and the moves of thousands of shards may always have such a shard. So a node whose scan has met a move, and is older than
`request_timeout`, says so in its reports. The controller then begins no change that [can wait](control.md#pace) until the scan has ended. Such a *lull* lasts for at most 4 s, and
changes keep at least a third of the time. The controller counts them in `control.lull`.

A scan that is sent to a backup reads on backups: its own node for the shards that it has, and others for the rest. The owners
only cut and confirm. They give their commit positions, and the backups take their snapshots at those before the checks are sent. After two
failed attempts the scan reads on the owners.

## Steps

Every range is read in steps, by holders, tops and both merges, whether it lies in one tag or in all shards. A step ends at 1 MiB of rows, each
counting 128 bytes more than its key and value, or after at most 32,768 entries, tombstones included. Its last row says where the unread part
begins (`src/store/steps.h`). Nothing is read unless a step is asked for, so a scan that ends leaves no work behind.

Each owner merges its snapshots, and the gathering node merges the owners (`scan/merge`). The sources of a merge share 4 MiB, which is reserved
before they are read, and the one that comes next gets a whole step. A value that does not fit its step is read only when it is known to be the next row of the reply.

The gathering node encodes a long reply step by step, so even millions of rows take no long turn of the loop. A scan of one tag first reads 64 KiB, and starts again with
more room once its connection and its node have reserved that. Clients never see a step:
`PREFIX` and `RANGE` answer whole or with an error. Only `SCAN` ends its page early, and its cursor says where to go on.

A node of release 0.2.0 knows no steps. It gives and gets all rows at once, so these bounds hold once all nodes are upgraded.

## Scans yield to writes

Writes and scans share one loop. So while writes arrive, ranges at first read 256 rows at a time, and the loop turns to the writes after about 0.2 ms of that work (`top/scan_pace`).
That holds for every kind: inside one tag, across shards, `SCAN`, `DBSIZE` and exports. Scans get all the time that writes leave, and about a fifth of a loop that writes would fill.

A reply is put together at once, so pages of many thousands of rows still delay writes. Read those from backups, after `READONLY`.
Scans take turns in order of arrival, whoever sent them; a [user's scan rate](../../docs/security.md#users) holds one user back.

## What a cut does to writes

Writes enter the log, replicate and sync as always. The owner only waits before it counts as committed the first record that
writes in the range, and so the shard's later records too. Nobody can learn of a record before it commits, so acknowledgements wait,
while reads go on at the older position, on backups as well. A shard that gets no write in the range during that round trip notices nothing.

Putting off commits, a *hold*, only helps a scan to finish. When a hold runs out, the cut goes on watching, and a write in the range
then makes the scan try again. When holds that meet writes stand for more than two fifths of the time, owners ask scans to wait, and those
then cut together.

## The directory

Each write node keeps the sorted `{tag}` prefixes of its shards' keys in memory, and the first four bytes of keys that have no tag.
A range over ten meters therefore becomes ten reads of one tag, however many shards there are. A shard that has untagged keys near the
range is searched whole, as are all of an owner's shards if it has more than 256 prefixes in the range.

The first scan across shards starts the directory. From then on the node notes each write's prefix, and *lists* each shard once, by reading through its keys in the background.
Until then that shard is searched whole. That is costly with many shards, so the scans that follow the first wait for the listing, during its first second only.

A listing lasts while the owner stays, whatever happens to the shard's standby and holders. It is dropped when the shard leaves, and when the shard may have gained keys that this node did not write: in another owner's epoch, by a salvage or by a restore.

A prefix takes about 90 bytes, and the directory up to half of `cache_bytes`. The default has room for 1.4 million tags on each node. Shards that don't fit stay unlisted until others leave, and the node logs a warning.
The directory is dropped an hour or two after the last scan across shards.

## Limits

| Limit | Value | Past it |
|---|---|---|
| One hold | 20 ms and twice the time that locating took, doubling with each conflict to 80 ms | It ends by itself. |
| Time for which overlapping holds keep commits waiting | 80 ms | New cuts only watch, until the earlier holds have ended. |
| One scan | 4 times `request_timeout` | An error that names the last cause. If it had too much to read, that is `-OVERLOADED`, and the next try [leaves out the deleted keys](top.md#reads) that this one passed. |
| One reply | 64 MiB | An error that says to page with `AFTER`. |
| Scans on one node | 16 running, 1,024 in all | `-OVERLOADED`, or `-CLUSTERDOWN` if they wait for a node that does not answer |
| Replies that one node is gathering | 256 MiB | Those over 1 MiB get `-OVERLOADED`. |
| Rows in a node's merges | 64 MiB as an owner or backup, and 64 MiB as the gathering node | Each source is read 1 KiB, or one value, at a time. |
| Cuts, pins and surveys on one node | 256 each | The scan retries. |
| The life of a cut or pin | 4 times `request_timeout`, at most 30 s | The scan retries. |

## Counters

| Counter | Meaning |
|---|---|
| `scan.pieces_pinned`, `scan.surveyed` | Snapshots of a tag or a shard, and scans that needed a survey of all shards. |
| `scan.sampled`, `top.scan_yielded` | Surveys of a few shards, and reads or steps that waited for writes. |
| `scan.survey_stopped`, `top.scan_stepped` | Surveys that gave up, and steps that left part of their range unread. |
| `scan.commit_put_off`, `scan.conflict` | Commits that waited for a cut, and checks that met a write. |
| `scan.widened`, `scan.retried` | New starts after deletions, and after other failures. |
| `scan.shard_listed`, `scan.directory_full` | Shards that have entered the directory, and that did not fit. |
| `scan.rested`, `scan.hold_refused`, `scan.hold_expired`, `scan.pin_expired` | Limits reached on a node. |
| `scan.refused`, `scan.gave_up` | Scans that ended in an error for overload, or at the deadline. |

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### Scans

One call sees one instant of the data. Its reply is never cut short: you get `LIMIT` rows, all rows or an error. To get
the next page, give the last key as `AFTER`. A scan behind millions of deleted keys may run out of time and get
`-OVERLOADED`. The next try skips the deleted keys that it has passed.

### Counting

`COUNTPREFIX prefix` counts the keys that start with `prefix`, at one instant. With `GROUPBY delimiter`, it replies with
a map of counts, by what lies between the prefix and the next delimiter or the key's end. It reads every key, so the
time of one scan is enough for some millions, and `scan-rate` is charged for their bytes. Send large counts to
[backups](../../docs/commands.md#reading-from-backups), where they don't compete with writes.

### Walking all keys

`SCAN cursor [MATCH pattern] [COUNT n] [TYPE string]` returns every key that exists throughout the walk, however long it
takes. A page may be empty, so go on until the cursor is 0. `COUNT` is 100 by default, and at most 10,000. A cursor is
below 2^53, and works on any connection. A pattern that starts with a whole `{tag}` reads only one shard.

Keep a walk on one gateway. If the gateway does not know the cursor, as after a restart, some keys come twice. If that
happens three times in a row, as behind a load balancer, the walk gets an error.

### Scans across shards

1. **Locate.** Each owner says which of its shards may have keys in the range. It keeps a sorted directory of its tags
   for that, which it fills from the [lists in its tables](../../tests/formats/README.md#tables).
2. **Cut.** Each owner pins those shards, and puts off commits that write in the range, for at most 80 ms.
3. **Check.** Once all have cut, each owner confirms its epochs, and says whether a write in the range has committed
   meanwhile.
4. **Fetch.** The pinned rows are read and merged, in steps of bounded size.

If every check passes, no shard's part of the range changed between its cut and the last cut. So together they show that
moment. If a shard has changed its epoch meanwhile, its next owner must confirm that too. If a check fails, the scan
starts again. A snapshot of the archive uses the same cut.

While no epoch changes, a range of a few tags takes two round trips. Owners cut as they locate, and begin to read at
once. Each also names **witnesses**, members of its logs whom the gathering node asks beside the check.

A scan waits up to 4 s for such a next owner, and holds no writes meanwhile. But a shard that was sealed with a write in
the range under way fails every check until it serves again. So if moves have held such a scan up for half a second, the
controller puts off the moves that can wait, for at most 4 s, and hurries the others.

While a new owner replays a shard's log, a scan reads that shard on a backup. Gateways send these scans to the nodes of
four fixed shards, since a node that gathers one keeps links to every owner.
