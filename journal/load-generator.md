# The load generator: checking every answer at full speed

Area: tools. Kind: decision. State: current.

**Problem.** The bench must offer millions of writes a second and still notice one lost write. A recorded history at that
rate is too large to keep or to search.

**Options, by reasoning only.**
- Record a sample and give it to the history checker. A lost write outside the sample goes unseen.
- Many writes in flight for each key. After `-MOVED` or a lost connection their order is unknown, so the set of right
  answers grows quickly.
- One writer and one write in flight for each key (chosen). The right answers are then a window of versions plus the few
  uncertain writes, which fits 12 bytes a key. The cost: the bench never tests the order of writes pipelined to one key.

**Measured** against Valkey without its log, 6 pairs, state mix, 3 s runs, on a shared 32-core virtual machine with a load
average of 20 to 30 from compilers. The generator had CPU to spare in both runs, so its own ceiling is not known.

| Load | Writes/s | Generator cores |
|---|---|---|
| Closed loop, 48 x 400, 4 threads | 704,000 | 1.45 |
| Open loop at 2.5 million, 8 threads, with a growing backlog | 1,960,000 | 6.7 |

On the same machine, with barriers, the default operations gave 84,000 and 103,000 writes per core-second on Valkey, and
5,200 to 7,600 on Kvrocks (three runs).

**What failed.**
- An `INCR` whose counter was busy counted as refused, so a healthy cluster showed late writes every second. It now
  becomes a `SET` in the same slot.
- The traffic that releases Valkey's barriers stopped with the thread that sent it, and the last pipeline of another thread
  waited 1 s. Loops now run until every thread has finished.
- In two of six runs on Kvrocks with 512 connections, one or two connections stayed silent until the 10 s timeout. I guessed
  that its `WAIT` needed the same traffic as Valkey's barrier, but it happened again with that traffic. The cause is not known.

**The history mix.** "90% small, the rest 1 to 64 KB" and "15 KB a key" can't both describe keys: 10% of 64 KB is 6.4 KB. So
the 90% describes writes, and 46% of keys hold blocks.
