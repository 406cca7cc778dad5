# WP1. Replies of plain GETs escaped a node's limit on replies

Area: speed. Kind: bug. State: fixed.

**Found by** a model that read `plain_reads` and then tried it on real processes. It was never released.

**How it showed.** 300 connections each sent 3,000 `GET`s of a value of 16,000 bytes, read nothing, and closed. We did that twice directly and twice through a gateway.
The write node peaked at 3,880 MiB, where the [formula](../details/memory.md) allows about 2,150 with empty memtables and caches.

**Cause.** A connection's replies share one buffer. Each stopped counting when it was given out or copied to a job, though its bytes stayed until the last read had gone.
The buffer also doubled by copying, up to 32 MiB. On a gateway's link, small replies counted only from the next tick, 100 ms later.

**Fix.** The buffer counts for as long as it holds the bytes, and a link's output counts at once. Past 1 MiB of waiting replies, further `GET`s get jobs.
Their replies had also been missing from the bytes that a node reports for its clients.

| Build, one run each on a busy machine | Peak, MiB |
|---|---|
| Before `GET`s lost their jobs | 1,895 |
| With the bug | 3,880 |
| Counting alone | 2,219 |
| Counting, and the limit of 1 MiB | 1,753 |

**Test.** `Bounds.RepliesThatWereCopiedToJobsStillCountAndAreFew`. The link's part has no test of its own.

**What is left.** A deep pipeline of values of several kilobytes takes the slower path. We did not time that.
