# Cold reads

Area: storage. Kind: decision. State: current.

## The problem

With ten times more data than memory, a `GET` cost about five times the CPU of a cached one. Each miss blocked a worker in `pread`, and the
keys of one query waited for the disk one after another.

## What a read costs

Random reads of 2,200 bytes from an uncached file of 1.5 GB, on a virtio disk, with the machine at a load of 50. Microseconds of CPU for each, from one run.

| Method | Alone | 8 at once | 32 at once |
|---|---|---|---|
| Blocking `pread`, one after another | 44 | 27 | 45 |
| Start all with `RWF_NOWAIT`, then `pread` | 52 | 21 | 17 |
| io_uring, through the page cache | 55 | 27 | 19 |
| io_uring, direct | 32 | 8.3 | 7.4 |
| Linux AIO, direct | 31 | 8.4 | 4.0 |

We had expected asynchrony to be the gain. It is less than half of it: filling and emptying the page cache costs about 12 µs a read, and a read that
is alone costs 30 however it is made. So the design needs batches and direct reads, and not completions on the loop.

## Decisions

| Question | Chosen | Instead of |
|---|---|---|
| Who waits | One worker for each batch, in `Disk::ReadTogether`. The simulator needs nothing new, and a hung disk can't stop the loop in a submission. | Completions on the loop, which would save one wake-up for each batch. Only reasoned. |
| The interface | AIO. | io_uring, which measured the same and which container runtimes forbid by default. |
| How a search waits | It notes its misses and runs again. The second pass costs 2 to 3 µs a key. | Coroutines through every cursor, which would tax cached reads too. Only reasoned. |
| Telling a miss | `mincore`, on files that have missed four times. | `RWF_NOWAIT`, which starts the very read through the cache that we avoid. `cachestat` needs Linux 6.5. Guessing from a file's recent misses sends cached reads to the disk. |
| Warming the cache | One miss in 16 goes through it. | None, which would leave a restarted machine cold for good. With one in 8, those reads were 11% of a holder's CPU. |

A batch leaves at once if the disk has none, and otherwise at 48 pieces or after 300 µs.

## Result

Six million keys of the *state* mix in 64 shards, with 48 MiB of `cache_bytes`, read uniformly from owners. The deep files were dropped from the
page cache twice a second. Eight cores of a busy machine with a shared disk, in runs of 7 s; the disk set the rates. Each cold `GET` read 6.3 to 6.9 KB on both sides, which is one block.

| Microseconds of all servers' CPU for each read | Before | After |
|---|---|---|
| Cold `GET`, closed loop, two runs | 49 and 66 | 29 and 36 |
| Of which holders | 40 and 51 | 21 and 29 |
| Cold `GET` at 10,000 a second: holders | 95 | 66 |
| Cold `PREFIX` of one meter, two runs | 154 and 216 | 109 and 120 |
| Cached `GET`, two runs | 10 and 12 | 11 and 11 |

Cold scans first got worse, 254 against 211: a meter's three blocks took three rounds, and direct reads fetched their shared pages twice. A
cursor's miss now takes 8 KiB more with it.

The goal for a `GET` is 25. Half of a holder's time is now in the kernel's block layer, and `mincore` is 6%.
