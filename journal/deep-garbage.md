# Measuring garbage

Area: storage. Kind: decision. State: current.

## The problem

After 16,000 values of 16 KiB were deleted among 2.6 million small keys, 344 MiB stayed for five minutes against 119 live,
for as long as small writes went on. The policy priced garbage from above: an overwrite at its own size, and a tombstone at the
oldest run's mean entry. So anything small that replaced something large was invisible. The report named deletions;
`LargeValues.AreReclaimedWhileSmallWritesGoOn` showed that a small overwrite leaks just the same (12.6 MB kept for 4.4 live).
The opposite error was there too: every new large value counted as an overwrite, so a shard that only grew was merged whole again and again.

## Options

| Option | Why not, or why |
|---|---|
| Price a tombstone at the largest or the mean large value | Then 2% of deletions among small keys would cause a full merge every few seconds. It misses small overwrites. |
| Merge every shard at least every so often | Bounds the leak in time and not in size, and rewrites shards that have no garbage. |
| Let the owner record the size that a write replaces | A blind write reads nothing, and must not begin to. |
| Look up a sample of each new run's keys below it, and weigh the sizes found | A few deletions of large values among many small writes are missed by any sample of the new run. |
| Sample the old runs by their bytes, and look those keys up in the new runs (kept) | The error is a share of the shard's bytes, whatever the sizes: a standard error of 3% at most with 256 keys. |

Only the last was built. A key that has been found stays found, so each hand-off costs at most about a thousand filter probes.
Filters alone would not do: their false positives add up over hundreds of hand-offs, so a hit is confirmed in the data block.
The sample comes from the index where large values are under a sixteenth of the table, and from one pass over the table otherwise.
It is not stored, so no format changed and the runs of 0.1.0 are measured too.

We first ran the sampling on the merge threads, a few jobs at a time. A test that stalls those threads then saw no merge begin, and the queue was extra code.
A merge node's flush threads are idle, so it runs there.

## What the thresholds cost

`deep_test --gtest_filter='*SteadyState*' --gtest_output=json`: one shard of 12 MB in the simulator, where each hand-off overwrites or deletes
(one in ten) 2% of the keys, drawn evenly. Each cell is mean space, peak space, and bytes merged for each byte handed off. Space is a backup's disk against one fresh run of the live data.

| Policy: hidden for each table byte; reclaim from, down to | Small values | 1% large (44% of bytes) | All large |
|---|---|---|---|
| 0.1.0 | 1.25, 1.50, 2.7 | 1.33, 1.50, 3.0 | 1.26, 1.38, 1.5 |
| 0.45; 30%, 20% | 1.20, 1.50, 3.1 | 1.32, 1.54, 3.2 | 1.28, 1.35, 1.4 |
| 0.35; 25%, 18% (kept) | 1.16, 1.40, 3.8 | 1.27, 1.44, 4.3 | 1.22, 1.31, 1.8 |
| 0.25; 20%, 14% | 1.11, 1.27, 4.8 | 1.23, 1.39, 5.8 | 1.13, 1.28, 3.4 |

The kept row is the cheapest that meets 1.3 and 1.5 in every mix. One shard is the dearest case for small values, as it must keep its own peak down.
A node with many shards merges them in turn at its bound of 25% (it was 30%), each at about a half.

## On real processes

Two write nodes, one merge node and one backup, 32 shards, `top_bytes=32MiB`, `hand_off_after=3s`, and `--ops set=98,del=2` at a fixed rate. Space is the merge node's `deep_bytes`, twice a second
for 26 s, against 98% of its size after the load. The machine was busy. One run each: mean, peak, and bytes merged for each byte handed off.

| Mix; live data; rewritten every | 0.1.0 | Now |
|---|---|---|
| *state*; 320 MB; 25 s | 1.40, 1.46, 1.65 | 1.30, 1.38, 1.79 |
| *history*; 315 MB; 13 s | 1.40, 1.45, 1.07 | 1.35, 1.44, 1.24 |
| *large*; 335 MB; 14 s | 1.40, 1.46, 1.05 | 1.35, 1.39, 1.26 |
| *large*; 167 MB; 50 s (65 s of samples) | | 1.31, 1.33, 1.66 |

So with large values the mean misses 1.3 at these paces. These figures count spares, which stay for 5 s and may take a tenth; the simulator's runs pause
between hand-offs and have none. By that reckoning the spares are the whole of the miss, and would be nothing where data is rewritten over days; we did not run without them.
Lower thresholds would meet the goal here too, at a price that every cluster would pay for good, so we left them.

## Space against disk writes

In the rollout mix (10 million keys, 330,000 writes/s, two backups, default settings), 57 s brought 3.5 GB of keys and values. Each of the three holders wrote 1.7 GB of hand-offs and 1.4 GB of merges.
That is 1.45 and 1.2 of the 3.8 disk bytes for each user byte. A hand-off there holds over half of its shard, so every second one is merged at once, and no choice of runs would make that cheaper.
Only more space would: to merge half as often would save 0.6, and take the mean to about 1.5. Merges were 31% of the merge node's CPU, and the sampling 1%.
