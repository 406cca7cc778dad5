# Restarting in debt

Area: log. Kind: decision. State: current.

## The problem

A restart discarded every top, so each owner and each backup replayed its whole debt on its one loop. That took 11 to 19 s for 2 GB, and the
default limit is 8 GiB. The goal is 15 s for a whole cluster.

## Options

| Option | |
|---|---|
| Replay faster, on several threads | Reasoned. Each byte is still read, sorted and written again: over 30 s for 8 GiB on one disk |
| Sync the top's files, and log their list | Reasoned. Most of them die within seconds and never reach the disk today, so it would add half to the disk's writes |
| Keep the files as they are, unsynced, and a list that is a little out of date | Chosen |

The last is safe because a top holds only committed records, and every block has a checksum that covers its file's id and its offset. A top
already had to cope with a damaged file. The list names the epoch of each run's last record, so runs from before a salvage are not used.

With 2,000 writes of debt in the simulator, a restart of all nodes replayed 5,023 records before, and under 500 after.

On real processes the gain is small at the sizes that the disk allowed. With `benchmarks/recovery.py restart --debt 850MiB --backups 1`, one trial each on
eight cores of a busy machine, and the list removed by hand for the second row:

| 0.86 GiB of debt on each of two write nodes | Reads | Scans across shards | Healthy |
|---|---|---|---|
| With the list | 2.9 s | 4.0 s | 11.6 s |
| Without | 4.8 s | 5.0 s | 7.8 s |

Health came late in some runs for another reason, given below. Up to 256 MiB of that debt is memtable, and replayed in any case. **8 GiB was not tried.** An owner that was killed
with 0.54 GiB of debt had its keys read within 1.0 s, through a backup, and scans across shards within 2.3 s.

## What went wrong

The first test passed on three tops of four. The late node's shard had gone to its standby, which had been waiting for that very node's seal, and so had to replay
all. The controller now gives such a shard back to an owner that returns. That alone lost the race, since the seal is answered before the node's first report is
acted on. So a standby that has waited for the old owner leaves the controller 200 ms more.

The same race had a second form, which showed as health after 14.7 s where all was served after 5.6 s. The backup started last, so the waiting proposal had left it out. It answered
the seal, was released, dropped its log, and was then made a member again and copied all of it back. So once every old member has returned, the proposal is now made anew from the active placement.

## Reading the log on several threads

The goal is now 5 s at the default limit. A start read each segment whole, and then checked it, all on one thread, so the disk and the processor took turns.

| Option | Outcome |
|---|---|
| Index closed segments, check only the tail, and scrub the rest later | Not built. A node would vouch and vote on a log whose damage it has not looked for |
| **Workers scan eight segments at a time, in windows of 512 KiB, and the loop only indexes** | Chosen. The same bytes get the same checks. A read error or an old format falls back to the whole segment |
| Read workers also expand the batches of a replay, which was a quarter of the loop's profile | No gain that we could measure. It is in `patches/expand-on-read-workers.patch` |
| That, and ten shards replayed at a time in place of three | Reads after 4.8, 3.2 and 3.8 s, against 4.8, 3.1 and 3.5. Scans came 0.2 to 0.8 s sooner. Not worth more reads beside live syncs |

Two write nodes and a backup shared one disk and twelve cores of a very busy machine. All were killed, and the programs took turns on the same folders. Seconds count from `tercet local up`, and with next to no log writes took 1.0.

| 1.3 GiB of debt each, `memtable_bytes` 640 MiB | Writes | Reads | Scans across shards |
|---|---|---|---|
| One thread | 2.4, 2.1, 2.1 | 2.9, 2.6, 2.6 | 3.1, 2.8, 2.8 |
| Eight | 2.0, 1.7, 1.6 | 2.5, 2.2, 2.1 | 2.9, 2.5, 2.3 |
| And the patch, which changes nothing before the first write | 1.3, 1.5, 1.3 | 2.0, 2.1, 1.8 | 2.3, 2.3, 2.0 |

| 2.5 GiB of debt each, all of it in memory | Writes | Reads | Scans across shards |
|---|---|---|---|
| One thread | 2.6, 2.7, 2.4 | 5.9, 4.2, 3.8 | 11.6, 5.4, 5.5 |
| Eight | 2.7, 2.4, 1.8 | 5.8, 4.1, 2.9 | 8.0, 6.7, 4.6 |
| And the patch | 2.1, 1.5, 1.9 | 4.4, 3.3, 3.1 | 9.6, 6.7, 4.6 |

At first the threads seemed to make writes 3 s later. The measurement waited for `tercet local up` to return before it tried one. It now tries meanwhile, and the effect is gone.

## The floor

A write node at the limit holds about 8 GiB of its own log and as much as a standby. At 3 GB/s that takes 5.7 s to read, so no start that checks every byte meets the goal on such a disk.
Its replay is then small, since from four times `top_bytes` of debt it keeps only 512 MiB in memory. The longest replay is at three times `top_bytes`, which the second table is close to.

## What is left

The full 8 GiB has still not been tried. A replay runs on one loop, where indexing is its largest cost. After a power cut, one damaged block in a run makes that shard replay everything.
