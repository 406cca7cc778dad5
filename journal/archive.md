# The archive

Area: archive. Kind: decision. State: current.

## The problem

A trial as a platform team ended in a "no-go" first of all because nothing could be undone. A bad script's deletions reach every backup in milliseconds, nothing survives the loss of the site,
and a scan of one instant ends at 64 MiB. The plan was one mechanism for all three: backups copy files and committed log to a place, and every reader reads only that.
[The manual](../docs/archive.md) says how it works. This page says where the first design was changed, and why. The options that lost were reasoned about from the code, and not built.

## What closes a second

| Option | Verdict |
|---|---|
| The backup notes when it saw each record | A backup that catches up after an outage can't date what it fetches, so every outage would be a hole. |
| The owner stamps the [time of day](measured-time.md) into a batch each second, as first designed | A stamp counts as a write, so each idle shard would hand off twice a minute. It also expires values, so turning the archive on would change what a wrong clock can destroy. |
| **A record of its own kind** | Chosen. Tops, scans and merges pass over it. |

A timer alone is not enough. After a pause or a failover, the first writes would come before the first mark, and count toward a second that ended long ago. So the owner reads the clock before each record of writes, while the archive is on.

## How the log is held

| Option | Verdict |
|---|---|
| The owner logs a lower `covered`, as first designed | That number also says what a new member must copy, what a new owner replays, what counts as debt and where a salvage starts. A damaged record that only the archive wants could have starved a shard. |
| Each backup keeps a spool | With one backup, its restart is a hole. |
| **Each node keeps its empty segments for as long as the archive lags** | Chosen. The log's protocol did not change. One number travels in the answer to a report, and each node enforces the bound alone. |

The price is that the hold is best effort. A node forgets it at a restart, since it can no longer tell which old records committed, and a new member does not copy it. Three members hold each record, so one loss costs nothing.

The bound counts whole segments. A test with one backup away for 10 s first failed for that reason: each lone write takes a block of 4 KiB, and the simulator's bound is 4 MiB. The default bound of 2 GiB lasts about 8 minutes at 1,000 small syncs a second,
but only about 13 s at 160 MB/s. A busy cluster therefore gets a hole from any long outage, and that is the deal.

## A backup that alone can't reach the place

At first only a shard's first backup shipped it, so one lost mount stopped the archive: in the simulator the lag grew for all 45 s, and no snapshot could be taken.
Now a backup reports that it is cut off after 2 s, the leader passes that on, and the next backup ships as well.

Making the first one give its shards up was simpler. But when the place is away for all, each would drop the records that it has collected, for a successor that can do no better.
So it goes on trying. When a write succeeds at last, it reads again where the place ends, and keeps its records only if they go further. Otherwise its old records would pass for the end of the chain.

## Retention reads no clock

"Delete what is older than now minus a day" deletes everything after a start with wrong clocks, or after a stop of two days. Instead a base's age is the sum of the steps between the bases after it, and no step counts for more than was planned.
A leap of any size ages the archive by one `--base-every` at most. This needs no word from the clock about its doubts.

The first design had the leading controller delete. A backup does it instead, so controllers need neither the mount nor the credentials.

Deleting races with reuse, and there is no lock in a bucket. Two rules replace one:

- A file's name starts with the manifest version for which it was copied. An unlisted file below the latest base's version is garbage, and any other may belong to an upload under way.
- A sweep deletes bases and then looks for snapshots. A snapshot is written and then looks for its bases. One of the two sees the other.

One race is left. A backup that freezes between its last check and the write of a base, for as long as another takes to write a later base and sweep, publishes a base whose files are gone. Readers then name the missing file.

## Snapshots and S3

The command could have driven a snapshot itself, but with the archive off an interrupted command would have left it on for ever. So the request is part of the order in etcd, and a backup carries it out.

The store's calls block, on threads of their own. That keeps the one reader plain sequential code, and lets the simulator fail, delay, hang and fill the place with the disk faults that it already has. The S3 client itself is therefore tested only against MinIO.

## Figures

These are from a busy machine, with two nodes of each role on 12 cores, 64 shards and a folder on the same disk. The load was `bench --rate=200k --duration=10s --meters=100000`, three times each, alternately on one cluster. CPU is in seconds for the whole command.

| | Off | On |
|---|---|---|
| Write nodes | 32.4, 30.9, 32.9 | 31.8, 30.5, 33.3 |
| Backups | 23.7, 22.0, 22.6 | 20.7, 22.1, 22.6 |
| Lag in status, median and about p99 | | 1.0 to 1.2 s, and 1.7 to 1.8 s |
| A snapshot under load | | 1.3, 2.0, 1.0 s |

So the cost is below this machine's noise, which is about 5%. `verify` read the 6.2 GiB in 1 s from the page cache. An export of 5 million rows took 15 s and 173 MiB, and one of 100,000 rows took 31 MiB.
An idle cluster of 2,048 shards archives about 8 GiB a day of marks and section headers, and one of 64 shards a thirty-second of that.

## Do the tests have teeth?

| Fault put in | Caught by |
|---|---|
| Seconds are marked only by the timer | 8 of 24 seeds |
| A snapshot's cut neither holds commits nor checks for them | `EachIsOneInstantThoughOneOwnerHearsOfItLate` |
| A leap of the clocks counts in full | At first nothing, since the test read from the one base that is kept anyway. It now reads from an older one. |

## What went wrong

- The first start on real processes never got past its check. The leader's roster keeps only some fields of a report, and the archive's was not among them.
- With shifted seeds, 2 of 16 runs had a break with no fault at all. Nodes began to hold the log only once the archive was on, and one that heard late had trimmed the records that a chain began with. The hold now begins with the check.
- An upload that a failed export left in its scratch store broke the next read through the same store.
