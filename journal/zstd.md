# zstd for large values

Area: storage. Kind: decision. State: current.

**It saves a quarter to a half of the bytes, and is not in the program.** It was to become the default if it saved a quarter with the writes' p99 unchanged. We could not show the second half, and it costs 4 to 16% more CPU for each write.
[The patch](patches/zstd-values.patch) is complete, with tests and its part of the manual. It applies to afcd3b3a, and needs Debian's `libzstd-dev`.

## The codecs alone

Blocks of 1 to 64 KiB from `tercet bench --block-form`, in one run on a busy machine. Sizes repeat exactly, but times may be off by half. The load profiles are made up.

| Stored share; ns a byte to compress and to expand | LZ4 | zstd -1 | zstd 1 | zstd 3 |
|---|---|---|---|---|
| Text | 0.520; 1.0, 0.1 | 0.507; 2.7, 0.2 | 0.383; 4.0, 0.9 | 0.383; 7.9, 1.1 |
| Binary profiles | 0.408; 2.7, 0.5 | 0.311; 5.2, 1.7 | 0.290; 5.8, 2.0 | 0.292; 4.5, 1.3 |
| JSON profiles | 0.223; 1.6, 0.5 | 0.150; 2.3, 0.9 | 0.114; 2.5, 1.1 | 0.126; 3.4, 1.3 |

Level 1 it is. A smaller hash table and other lengths of match gained nothing that we could tell from noise.

## The design

A block takes zstd 100 to 200 µs, which is too long for the owner's loop. The write stage already holds groups of writes back, in order, for a check of the clock. So a group with a value of 8 KiB or more waits there likewise, while a worker compresses it.
Workers have 2 MiB at most, and a group waits 20 to 40 ms at most. Whatever can't wait gets LZ4 on the loop, so a stuck worker or a burst costs only bytes. Writes that first read, such as transactions, keep LZ4.

A pointer has no bit for its codec, and needs none: no LZ4 block can begin with zstd's four bytes. So `Expand` takes either, and no reader changed. Writing is behind format version 5.
A value that would shrink over 256 times keeps LZ4, so the bound on what a reader allocates stands.

| Other places | Why not |
|---|---|
| At the hand-off | The logs would save nothing, and backups could no longer [rebuild values](rebuilt-values.md) from them |
| In the gateway | It would save the network too, and hold nothing up on the owner. But links carry commands as clients sent them. Not built |

## On real processes

`large_values.py --patterns even --gigabytes 0.4 --seconds 6 --bench-flags "--block-form FORM"`, with `--set zstd_value_bytes=4MiB` for LZ4. That is 19,000 writes a second, of which a tenth are blocks.
These are local trials: all six clusters ran side by side, in memory, three times, on a machine with a load average of up to 120. Every key was read back.

| LZ4, then zstd | Holders' bytes for each user byte | CPU, µs a write | Of it the owners' loops | p99 in ms |
|---|---|---|---|---|
| Text | 4.00, 4.05, 4.13; **3.00, 2.98, 3.07** | 60, 65, 58; 70, 74, 68 | 23; 21 | 18, 19, 17; 21, 20, 16 |
| Binary profiles | 3.09, 3.21, 3.18; **2.22, 2.18, 2.25** | 60, 64, 55; 68, 71, 63 | 28; 18 | 20, 22, 17; 19, 22, 32 |
| JSON profiles | 1.62, 1.64, 1.66; **0.83, 0.84, 0.83** | 44, 46, 41; 45, 47, 44 | 22; 17 | 19, 26, 16; 27, 25, 19 |

The p99 rose in five pairs of nine and fell in three, and its mean went from 19 to 22 ms. Workers run at a lower priority than loops, so a busy machine may be the whole cause.
A load at full speed outran the workers' 2 MiB: binary profiles then took 0.36, between the two codecs.

With the threshold lowered to every large value, the simulator's tests of whole clusters passed, but for two that also failed at the usual threshold.

## What would settle it

Holders are 27 of the [example's](../docs/sizing.md) 34 machines, and space limits them. A quarter of those is worth far more than 10 µs a write, so we expect zstd to win for history. Still to do:

- The p99 on an idle machine with a real disk, where fewer bytes also shorten syncs.
- Reads. Expanding takes two to ten times as long, and a loop's allowance still counts a nanosecond a byte.
- A restore does not check that its cluster has version 5 before it loads such values.
