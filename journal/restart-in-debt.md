# Restarting in debt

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

## What is left

A node still reads and checks its whole log at the start. After a power cut, one damaged block in a run makes that shard replay everything.
