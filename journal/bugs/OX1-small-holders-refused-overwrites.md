# OX1. Holders of three times the data refused overwrites half of the time

Area: storage. Kind: bug. State: fixed.

**Found by** a model acting as tester. The README called it small-holders.

**How it showed.** 12 MiB of large values were overwritten quickly on disks of 36 MiB. Writes got `-OVERLOADED` within a second.

**Cause.** We listed the backup's files every 50 writes. Its log goes only once a saved manifest covers it, a second late, and had grown to 7 MiB. Garbage, and merges beside their inputs, took the files to 22 MiB.
All of that was about to go. But nothing slowed writers before the line at which a disk is full, and past it they were refused at once. Merges hurried only from then on.

**Fix.** [The rule for room](H14-deleting-never-frees-a-full-merge-disk.md) makes writes wait as the line nears. Merges hurry once the garbage is more than the room. A holder is full only after 1.5 s past its line.

| What failed first | Why |
|---|---|
| The rule alone | Refused at write 748. A backup has each write three times, and now offers a third of its room |
| With that | Refused at write 597. The disk is measured twice a second, so the log's growth since then now counts too |
| Full at once if a thirty-second of the disk past the line | Failed 10 of 10 draws, as merges overshoot by more |
| Always waiting 1.5 s | A disk that had just shrunk was filled by its log, since its owner asked only once a second. It now waits only while it is asked often |

**Test.** `KeptRoomOfSomeShards.OverwritesAreTakenByDisksOfThreeTimesTheData`.

**Cost.** That load runs at about 3 MiB a second in the simulator, where it began at 6. Status names a full holder up to 2 s later, unless half of the log's room has gone too.

## Pipelined overwrites were still refused

Pipelines of 100 overwrites on the same disks were refused within ten rounds. We had blamed the backup's log for being slow to go. The refusals came after 0.3 s, not after `request_timeout`, and had two causes in `DebtRoom`:

- Writes are refused at once when the room has been closed for `request_timeout`. It was only *seen* to be open in `Update`, and waiting writes used up each new allowance before the next one. So a cluster that took megabytes a second passed for one that had taken nothing. An answer that opens the room now counts.
- A node whose debt had drained asked only once a second, even while its writes waited for the answer. It now asks often whenever the room is closed.

The holder made the first mistake too, in 2 of 60 draws: four measurements running each met another wave of merges, and it called itself full. An answer that offers room now counts there as well.
A holder's bookings also count its log's growth since the last measurement now, and it gives up its reserve at the next tick.

| Tried first | Outcome |
|---|---|
| Saving manifests after 100 ms on a disk with under 1 GiB free, so that a merge's inputs and the log go sooner | The longest waits fell from about 1 s to 0.5 s, and 12 of 12 draws still failed |
| Also letting writes wait for a member that has only just become spent | 12 of 12 still failed |

With the causes mended, 20 of 20 draws passed with or without those two. One of 80 still waited 1.5 s for a merge's inputs to go, so the first was kept, and 110 of 110 then passed. The second did not help that draw, and is in `journal/patches/wait-for-a-spent-member.patch`. Test: `KeptRoomOfSomeShards.PipelinedOverwritesAreTakenByDisksOfThreeTimesTheData`.

`DebtRoom` also walked all shards at each question, 25 times a second. It now does so only when the map has changed.

## A full backup flapped

`FullCluster.RefusesGrowthAndDeletesItsWayOut/backup` failed 1 of 40 draws. With no write taken, both backups went from full to well and back every 3.5 s, and status was asked in between.
By reading: a full node drops the last segment of its log, which takes it under the line; it regains its votes, and the new epochs' records take it over again. A full disk must now gain a log segment, or a sixty-fourth of its size, to count as free.

## What it costs to name the disk

Writes could be refused for want of room while no holder called itself full, so status named no disk. A holder near its
line now counts as full once a write node says that it has refused a write. But a full disk also stops all writes for the
controller's 3 s of probation, where before some got through.

We overwrote 12 MiB of values in the simulator, with and without that rule. The disks shrank by a third for 4 s, and the table
has the 15 s that began 5 s after they grew back. Each figure is the mean of five draws.

| Disks, MiB | Writes offered a second | Taken without the rule | Taken with it |
|---|---|---|---|
| 27 | 200 | 2,936 | 2,862 |
| 30 to 36 | 200 | All | All |
| 27 | Up to 800 | 4,050 | 2,097 |
| 30 | Up to 800 | 5,277 | 3,966 |
| 33 | Up to 800 | 6,028 | 5,775 |
| 36 | Up to 800 | 7,813 | 7,537 |

Before the disks shrank, every draw that refused nothing without the rule took exactly the same writes with it. So a cluster
that keeps up is left alone. One that is overloaded on disks of little over twice its
data takes up to half as many writes. A report that only names the disk, and moves no work, would avoid that. It is not built.
