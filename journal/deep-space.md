# The size of the deep levels

Area: storage. Kind: decision. State: current.

## The problem

Deep files were 1.6 to 1.7 times the live data as compressed, against a goal of 1.5. Yet the policy never rests above 1.5,
and its tests agreed. Also, a shard that only grew was merged whole each time it had grown by half.

## Method

Closed-loop overwrites of 3,000 meters for 20 to 24 s, with `top_bytes=128MiB` and the data in `/dev/shm`. That rewrites the
data every 8 s. "Deep" is all that the merge nodes have on disk, sampled twice a second over the last two thirds. *history*
compresses to 0.52 of its size, as measured after a load with no overwrite. One run each.

## The cause was not the policy

We first worked out tighter thresholds, at up to twice the bytes moved. But a holder kept each replaced tree for 2 s, for
reads under way, and with it the inputs of the merge that followed the hand-off. At this pace 2 s is a quarter of the data,
and its reclaimed copies as well.

| | Mix | Deep: mean, peak | Bytes merged for each handed off | Writes per core-second |
|---|---|---|---|---|
| Before | *history* | 1.70, 1.85 | 1.18 | 38,900 |
| A tree that pins a merge's inputs goes after 200 ms unread | *history* | 1.25, 1.31 | 1.19 | 38,700 |
| The same | *large* | 1.27, 1.32 | 1.11 | 9,390 |
| And reclaiming from 35% dead down to 25%, not from 25% to 12.5% | *history* | 1.36, 1.45 | 0.87 | 39,300 |
| The same | *large* | 1.38, 1.45 | 0.83 | 9,800 |

The last pair leaves too little room for a slow disk, so the policy takes the middle: from 30% down to 20%. A plain 200 ms
for every tree was turned down, as a long scan would then fail whenever a hand-off passed it.

## One bound for a node

Merging each shard when its own garbage reached a half made [waves](disk-and-network.md#what-reached-2-million), and the node's size swung
with them. Now a shard at a half only becomes a candidate. The one with most garbage is merged whenever the node's sum passes a bound, so
shards are merged in turn, each at about twice the bound.

Closed loop on 4.5 GiB. The first row is the median of three on another guest; the others are single runs.

| Policy | Deep, mean and peak: *state*; *history*; *large* | Disk bytes for each user byte, both copies: *state*; *history* |
|---|---|---|
| Each shard at a half | 1.25; 1.27 and 1.31; 1.30 | 4.42; 3.70 |
| The node at 33%, spares up to a tenth | 1.41 and 1.56; 1.42 and 1.47; 1.43 and 1.52 | 4.13; 3.60 |

The peaks passed 1.5, so the bound became 30% and the spares a sixteenth. With large values the rise is mostly spares: dead values alone keep such
a node over its bound, so it merges as it did before.

The sixteenth [doubled p99](disk-and-network.md#what-reached-2-million) at 2 million writes/s, so the spares are a tenth again. The mean stays under 1.5,
and peaks reach 1.58. We take the goal to be about the disk that a holder needs in steady state, and chose the latency.

## Telling growth from garbage

| Option | Why not, or why |
|---|---|
| Learn from what the last full merge freed | A shard that turns from growth to overwrites is found out only at the next one. |
| A HyperLogLog in each run's entry of the manifest | 256 bytes a run in every install record, for an error of 6.5% of the whole shard. |
| Try 64 keys of each new run on the filters under it (kept) | The error is 6% of that run at most, and about none when all or no keys are new. No format changes. |

Only the last was built. The keys come from the index, at even steps through the file, so the sample is weighted by bytes
and reads no data block. It says little about a few keys with large values, and missing those would leave space unbounded,
so values in value files still all count as overwrites. Their needless merges rewrite only pointers.

In `Space.AShardThatOnlyGrows...`, a shard grows fivefold in four hand-offs with no merge. The price is more runs for a read to try: up to five in each tier.
