# OX1. Holders of three times the data refused overwrites half of the time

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

**What is left.** A write still waits only for `request_timeout`. In 1 of 12 draws of filling a backup of 32 MiB at full speed, one was refused at 15 MiB of the 21 that fit. The backup's log had probably been slow to go.

## A full backup flapped

`FullCluster.RefusesGrowthAndDeletesItsWayOut/backup` failed 1 of 40 draws. With no write taken, both backups went from full to well and back every 3.5 s, and status was asked in between.
By reading: a full node drops the last segment of its log, which takes it under the line; it regains its votes, and the new epochs' records take it over again. A full disk must now gain a log segment, or a sixty-fourth of its size, to count as free.
