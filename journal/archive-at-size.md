# The archive at terabytes

Area: archive. Kind: decision. State: current.

## The problem

One stream to S3 carries under 100 MB/s, and each request takes about 30 ms. A backup uploaded one file at a time, one backup checked a whole snapshot in one stream, and a restore asked for 512 KiB at a time.
At 20 TB the check would take four days. Retention keeps one, so it deleted the chosen bases, and the snapshot began again for ever (SZ1).

## Figures

`benchmarks/archive_speed.py` on a quiet machine of 32 cores, with two backups and two merge nodes, against a mock with 30 ms and 90 MB/s. Old and new ran alternately, three times each. The old held 600 MB and the new 3,000, so that both ran for seconds.

| MB/s | Before | After | Goal |
|---|---|---|---|
| Upload, for each backup | 47, 47, 47 | 195, 231, 242 | 300 |
| Check, both backups together | 60, 59, 59 | 935, 932, 924 | 600 |
| Restore, one command | 213, 211, 210 | 809, 712, 717 | 800 |

Each row is the gain of one change below. The uploads were timed with six streams and parts of 16 MiB. They now have twelve and 8 MiB, which has not been timed on a quiet machine. More than two backups were not timed, but 64 shards were shipped evenly by two and by four.

## The missed goals, measured again

Local trials with 2,400 MB, on 32 cores at a load of 50 to 90, each run once and not alternately. The benchmark now prints how many requests were under way, and the mock's own CPU.

| MB/s | Shards | Before | After | Change |
|---|---|---|---|---|
| Upload, for each of two backups | 8 | 168 (with 3,000 MB), 229 | 367 | Only the mock |
| The same | 32 | | 303, 308, 315 | |
| Upload, for each of four | 32 | | 187 | |
| Check, for each of two; of four | 32 | | 412 to 435; 376 | |
| Restore to two merge nodes | 8 | 617 (with 3,000 MB), 659 | 728 | Eight ranges ahead, and not two |
| Restore to four | 32 | | 828, 991, 992 | |
| The same, by two commands with `--slots` | 32 | | 850 | |

We had blamed the uploads on hashing, which takes 26 ms of a part's 150. But a request took 166 ms where the mock should have taken 80: it joined an object's parts under the lock that every request needs. With four backups the mock is the limit again, at 3.4 s of CPU in 3.2 s of uploads, so growth past 750 MB/s in all is not shown.

A restore is faster with more merge nodes and shards, and no faster with a second command. So here the command is not the limit. We think that each merge node's `LinkWindow` is, since it shrinks when pings are late, as they are on a busy machine. That was not checked. Past the command's link, only commands on several machines can help.

## Uploads

| Option | |
|---|---|
| One base at a time, with its files side by side in each step | Only reasoned. Each step waits for its slowest file, and a shard of few files gains nothing |
| Streams that each take the next file, of this base or the next shard's | Chosen. Memory bounds them, at 96 MiB of parts |

We expected 400 MB/s of six streams. The likely causes of the shortfall are the hashing of each part before it is sent, and the last files of 60 MB going alone. Smaller parts double the streams in the same memory.
By arithmetic they would cost the log a tenth of its ceiling, and `Content-MD5` another, when 18 backups need 60 MB/s each. So the parts of a log object now go side by side.

## Checks of a snapshot

| Option | |
|---|---|
| Remember sound files from one snapshot to the next | Rejected. A snapshot promises that its bytes were read, and they may have rotted since |
| Share only the files | Rejected. An hour's log is 4 TB at full size, and would be the next limit |
| Each backup reads the log and files of the shards that it ships | Chosen. A log object has one backup's shards, so it is read once |
| Pin the bases by an object in the place | Only reasoned. A crash would leave a pin that somebody must expire |
| Sweep nothing while a draft is checked | Chosen. The backup that takes snapshots is the one that sweeps. A stand-in's sweep costs a restart, and never a wrong snapshot, since the bases are looked for again after the write |

The archive grows for as long as the check takes, which by arithmetic is 40 minutes for 20 TB of files on 18 backups. Copies of log from before a purge depend on all shards, so the taker makes them afterwards.

A checker whose calls to the place hung still answered the taker, and so kept its share for good. The snapshot never ended, and nothing was swept. Now a backup refuses shares once the place has been silent for 10 s.
Damaged files were found in every share, also when a checker was killed, and at each step of a roll from 0.5.0.

Against the mock, a backup's peak through an upload, a slow log and a snapshot was 128 MiB with `--memory=256MiB`, and 211 with 400. That is one run each.
While the abort of one upload hangs, that backup begins no other. With the mock, which never answers an abort, that held bases back for 80 s.

## Restores

The command reads ranges of 4 MiB, and eight ahead, within 256 MiB. Ranges of 8 MiB would halve the files that fit. When the room is full it reads chunks one by one, and evicts nothing that is in use.
Every byte still passes through the command's machine, so **a restore does not grow with the nodes** beyond that machine's link. Merge nodes would have to read the place themselves, and so have its credentials.

## Other stores

Amazon refuses an upload with no checksum to a bucket with Object Lock (OU9). `Content-MD5` is the one that every imitator knows, and costs about a core for 600 MB/s.
The style of address is a flag. Guessing it from the endpoint's name would break a bucket `minio` at `minio.example`. Both are tested on MinIO and on the mock. Amazon and SeaweedFS were never tried.
