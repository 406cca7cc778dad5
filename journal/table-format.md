# The table format

Area: storage. Kind: decision. State: current.

## The problem

The goal is about 3 microseconds of CPU for each small write, over all roles. Each write is flushed on the owner and on
every backup, and then merged several times, so the cost of one entry in a flush or a merge is paid many times over.
Conditional writes add a point read each, mostly of runs that lack the key.

## Method

`tests/timing/store_timing.cc`, built with `-O2`, on a 32-vCPU AMD EPYC guest that other work shared (load 2 to 5).
500,000 keys such as `{m00001234}:reg:07` are dealt at random to four runs. Values are 30 to 300 printable bytes whose
second half repeats the first. Figures are nanoseconds of CPU, the kernel's included, at the best of five tries. "Write"
is `WriteRun` from entries scattered in memory, and "merge" is all four runs into one, both for each entry and without
syncs. Reads search all four runs with a 6 MiB cache; a cold key misses that, but not the page cache.

## Block size: 4 KiB

| Block | LZ4 | Bytes an entry | Write | Merge | Hot key | Absent key | Cold key | Hot meter | Absent meter |
|---|---|---|---|---|---|---|---|---|---|
| 2 KiB | no | 177 | 111 | 149 | 818 | 765 | 2,445 | 7,906 | 907 |
| 2 KiB | yes | 99 | 197 | 240 | 815 | 762 | 2,644 | 7,853 | 914 |
| 4 KiB | no | 175 | 111 | 144 | 749 | 659 | 2,885 | 7,626 | 947 |
| 4 KiB | yes | 97 | 188 | 228 | 747 | 666 | 3,063 | 7,668 | 822 |
| 8 KiB | no | 174 | 113 | 144 | 757 | 712 | 3,517 | 7,467 | 841 |
| 8 KiB | yes | 96 | 184 | 221 | 753 | 711 | 3,701 | 7,462 | 823 |
| 16 KiB | no | 174 | 111 | 142 | 749 | 729 | 4,747 | 7,485 | 826 |
| 16 KiB | yes | 95 | 183 | 219 | 744 | 730 | 5,113 | 7,385 | 822 |
| 32 KiB | no | 173 | 113 | 142 | 756 | 767 | 6,981 | 7,357 | 840 |
| 32 KiB | yes | 95 | 185 | 220 | 746 | 778 | 7,782 | 7,339 | 845 |

Blocks above 4 KiB save at most 4% of a merge and 2% of the space, and a cold read pays up to 2.5 times as much. Blocks
of 2 KiB double the index for a cold read that is 14% cheaper. These values repeat only within themselves; real ones
that resemble their neighbours would gain more from large blocks, which was not measured.

Compression costs about 80 ns an entry in each pass and saves 45% of the bytes. It suits runs that are synced and sent to
other machines, and not short-lived ones that stay in the page cache, so it is the caller's choice.

## LZ4 acceleration: 1

With 4 KiB blocks:

| Acceleration | Bytes an entry | Write | Merge |
|---|---|---|---|
| 1 | 97 | 203 | 230 |
| 2 | 104 | 188 | 216 |
| 4 | 130 | 179 | 209 |
| 8 | 164 | 159 | 191 |

Acceleration 2 saves 14 ns in a merge and adds 7% to every byte on disks and networks, in three copies. Above that, LZ4
steps over the short repeats in small values and most of the gain is lost.

## What profiles changed

| Step | Hot key | Absent key | Hot meter |
|---|---|---|---|
| First version (under `perf`) | 1,101 | 931 | 13,136 |
| The four fixes below (under `perf`) | 869 | 781 | 8,203 |
| The same, without `perf` | 841 | 782 | 7,691 |
| Roots of up to 1 KiB kept in the table | 747 | 666 | 7,668 |

- We took `std::ranges::copy` from a `string_view` for a `memmove`. g++ 12 made it a loop over bytes, and it was the
  largest item in the profile.
- `ParseState` filled a struct field by field and then copied it into its result, which stalled on store forwarding.
- A seek put together each key that it passed, and then stalled reading it back. It now tracks only how much of the
  target the last key matched. Key lengths, which are nearly always one byte, are now decoded with a branch.
- A scan's rows are reserved ahead.

A trial that kept every root, with no synchronization, read an absent key in 602 ns. It was not kept, as a large table's
root would then lie outside the cache's budget.

In a profile of writes and merges alone, half of them compressed, LZ4 compression took 25%, the kernel 26% and the two
hashes (of each block and of the whole file) about 10%. No other function took over 8%.

## Reasoned, and not measured

- **Filters are partitioned by key, not by hash.** By hash, a read would need no root, but a writer would hold 8 bytes
  for every key of the table.
- **Frames describe themselves**, so a merge reads a file straight through and needs no index.
- **A pointer holds the file's whole id and the value's checksum.** A merge then copies it unchanged, and a value file
  needs no framing. It costs about 20 bytes, for values of 1 KiB and more.
- **Each copy of a file has a name of its own.** The alternative was one name for each id, with a lock that orders a late
  removal against a new arrival. Unique names need no such lock, and a repaired file can lie beside the damaged one
  while old reads end.
- **Removals wait in a list that the loop looks at every 100 ms.** A file's last handle may go on a worker, or while the
  process is taken down, where neither the runtime nor the disk may be called.
