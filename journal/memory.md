# Where a node's memory went

Area: storage. Kind: decision. State: current.

## The problem

With 128 MiB of memtables and 64 MiB of cache, write nodes reached 323 MiB on *history*, and 332 MiB after reads.

## Method

`tercet bench` on *history* (2,000 to 2,500 meters, 32 x 600 in flight), then `GET`s, then writes again, with the data in
`/dev/shm` on a busy machine. Peaks are `VmHWM`. Heap profiles are jemalloc's (`prof:true,lg_prof_interval:29`).

## What the profile showed

At a resident peak of 307 MiB, only 230 were allocated.

| MiB | Where | What was done |
|---|---|---|
| 100 | Memtables | Within their budget. |
| 103 | Batches of the preload: up to 24 MiB uncommitted, in strings of three times that | A full batch passed its reserve and doubled. Reported to the write path. |
| 16 | The log's two chunks | Part of the fixed term. |
| About 80 | Free pages, in an arena for each thread | One arena. |

We had guessed at the memtables' spare chunks and the caches. The pool of spare chunks holds only what was in use a moment
before, so it adds nothing to the peak. The block cache did undercount, by a sixth: a block of just over 4 KiB takes 5.

| jemalloc | Write node's peak | Merge node's | Writes per core-second, two phases | `GET`s |
|---|---|---|---|---|
| Default | 341 | 102 | 123,000; 120,000 | 28,700 |
| `narenas:1` (kept) | 262 | 69 | 133,000; 126,000 | 28,400 |
| `narenas:1,dirty_decay_ms:1000` | 278 | 68 | 124,000; 134,000 | 25,200 |
| `dirty_decay_ms:1000,background_thread:true` | 240, and 265 on a backup | 96 | 106,000; 86,700 | 20,300 |

One run each, while the machine's load rose from 10 to 60, so the speeds say only that one arena is not much slower.

## Two more, found by asking what could break the formula

- **Tiny writes.** A flush's sort took 80 bytes an entry, outside the budget. Six million writes of 13 bytes to 100 keys took
  a node to 308 MiB against budgets of 129. Sorting 131,072 entries at a time, and joining the pieces, gives 61 MiB.
- **Pipelined reads of large values.** A holder answered every query at once, and only the reset of the link at 288 MiB
  bounded the replies. It now refuses large ones past 32 MiB. A queue that starts reads as the link drains would waste no
  work, but needs its own limits and deadlines; the asker already retries.

## Why a formula, and not one cap

A request may be 64 MiB, and is copied a few times on its way. One cap would have to refuse it, or take the room from the
memtables just when writes are heaviest. Neither was built.

## Large buffers

Half of a 16 MiB `SET` was page faults: jemalloc gives a freed buffer of 8 MiB back at once. `oversize_threshold:0` had been
tried for start-up, with no effect, and had none here either. It does not reach the first arena, which is set up before the
option is read. `mallctl` on that arena alone had none, as large buffers then still went to an arena of their own. Both
together, medians of 12 over a raw socket:

| 16 MiB, in ms | Before | After |
|---|---|---|
| `SET` | 107 | 55 |
| `GET` from the top | 30 | 17 |
| `GET` from the deep levels | 83 | 27 |
