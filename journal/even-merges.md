# Merges at an even pace

Area: storage. Kind: decision. State: current.

The first sections are from the speed work that followed 0.2.0, which was [set aside](patches/after-0.2.0-speed-work.patch). The last two tell of its port, and of the wave that remained.

## The problem

A merge ran as fast as a thread could, and each backup then pulled its output as fast as the link could. Sampled every 100 ms, a backup with 8 shards of 79 MB wrote 95 MB/s in the mean and
427 at the 95th percentile. Its log shares that disk. Space missed its goal as well, with a mean of 1.30 to 1.38.

## Method

Two write nodes, a merge node and a backup on six cores of a busy machine, with 6 million small keys and 250,000 even overwrites a second for 26 s. The disk was shared, so the write p99
(23 to 101 ms) says nothing of the change. One run each. Space here is against a guess of the live size that proved 1% high.

| Shards | | Backup's MB/s: mean, 95th percentile, most | Space: mean, peak | Of it spares and drafts | MB/s freed and not reused |
|---|---|---|---|---|---|
| 8 | Before | 95, 427, 680 | 1.29, 1.45 | 0.03 | 49 |
| 8 | Always paced | 91, 221, 246 | 1.45, 1.65 | 0.07 | 46 |
| 64 | Before | 79, 155, 242 | 1.37, 1.43 | 0.11 | 13 |
| 64 | Paced while little is at stake; spares a twenty-fifth | 79, 161, 195 | 1.31, 1.34 | 0.04 | 12 |

## The pace

Each merge, and each copy of its output, goes at 64 MiB/s or at what ends it in about 3 s. We first designed a node-wide rate that followed the recent mean. A rate for each job needs no state, and is lifted
when a plan waits for a slot, so it can't fall behind.

It halved the bursts, and cost 0.16 of space: inputs and output are both on the disk for longer. So it applies only while the merges under way will free under 2.5% of the node's data.
A node with 50 shards of 190 MB is paced, and the node of the first two rows is not. With small shards there are no bursts to remove. What it does to the write p99 was not measured.

## One pace for the node

That pace for each job failed with 2 billion keys. After a load, all 256 shards got their sixth run within seconds of each other. So plans waited for slots on every merge node,
which lifted the pace, and the cluster merged 1,150 MB/s against 200 MB/s of hand-offs. The holders' machines were full, and lookups backed up. The rule that "it can't fall behind" made
it absent just when it was needed, and the node-wide rate that we had first designed and dropped was the right one.

A node now merges three bytes for each that it was handed in the last 15 s or so, and 16 MiB a second at least. Three is what spreads, tiers and full merges need at the steady garbage, by the
rule below. The rate doubles five times as garbage goes from 25% to 50%, or the mean runs from 9 to 18, and there the limit ends. So it still can't fall behind, and it replaces the pace for each merge. Copies keep theirs.

We also considered yielding whenever the node's loop runs late. That would not see the backups' load, and would let garbage grow on any busy machine. It was not built.

## Spares

A sixteenth [had doubled p99](deep-space.md#one-bound-for-a-node) when hand-offs came in waves. In an even stream each spare is taken soon, and the pool only drifts up to its cap. At a twenty-fifth as many bytes were reused as at a tenth.
With that, `compare.py --stores tercet-lean --scale 0.2 --up="--shards 64 --set top_bytes=64MiB"` at a fixed rate gave a mean of 1.27 and a peak of 1.36 for *state*, and 1.26 and 1.29 for *large*. No threshold of the policy changed.

## What we left

The bytes that merges write follow from the space: at a mean garbage of g, even overwrites cost about 1/2g rewrites. Skipping a tier's merge that a full one will soon follow would help only where
a hand-off is 3 to 6% of its shard; at Larkspur's size it is about 11%. LZ4 compression is 36% of a merge thread, and [its faster settings cost more bytes](table-format.md#lz4-acceleration-1). So merges cost what they did.

## The port

Only the node's pace was ported. It is lifted while any holder's disk is full, since only merges give room back. Copies of a merge's output are not paced, and spares stay at a tenth.
With 8 shards of about 20 MB on a busy machine, the merge node wrote 121 MB/s at the 95th percentile before, and 96 to 122 after. There one hand-off or merge is itself the burst, so that run
says nothing of waves. `Flow.AMergeKeepsToItsNodesPace` holds the pace in the simulator.

## Shards that come due together

The pace did not end the waves. [On the fleet](fleet-of-0.6.0.md#why-the-last-were-last), the merge debt went from 8 to 86 GB in a minute, which was over a third of the data.

`merge_model blocks=0 small_keys=50 rate=7800 warm=0 measured=1 shards=12 weight=512 timeline=1` has that load on one merge node's twelve shards. It prints the share of the node's data that is merged in each round of hand-offs, and `alike=1` gives the old policy.

| Writes a second | Thresholds | The first rounds, % of the data | Busiest round | Most space | Disk bytes |
|---|---|---|---|---|---|
| 2 million | Alike | 0 0 0 0 0 **15** 0 0 0 0 0 **15** 0 **33** 8 8 0 8 | 33% | 1.33 | 7.20 |
| 2 million | Staggered | 0 0 0 2 3 4 3 5 0 11 8 12 8 9 8 9 2 9 | 13% | 1.25 | 7.14 |
| 600,000 (`rate=2344`) | Alike | | 30% | 1.34 | 8.50 |
| 600,000 | Staggered | | 12% | 1.25 | 8.26 |

One shard is 8% of such a node, so the busiest round now has one merge of all runs and a few of tiers.

We had blamed the tiers, and staggered only their width at first. With 37 shards, that left the busiest round at 30%. The large wave had another cause. A node wants its garbage under 25%, but no shard's merge was worth it until 35% of its
tables was hidden. So the node went past its bound with nothing to do, and then all shards qualified in the same round.

**The rule:** each shard has a factor between 0.6 and 1.4. It multiplies the width of a tier, the expired bytes that are worth a merge, and that 35%. The last is only ever lowered, since it bounds the space of a shard that is alone on its node.
Raising it too was no smoother, and wrote 2% more.

The factor follows the order in which shards came to the merge node, by multiples of the golden ratio. By the shard's number, a node with every 21st shard had nearly one factor for all, and the fleet had 21 merge nodes.
A hash of the number gave 7 of 12 shards one width. On the fleet the wave came all the same, for [another reason](merges-on-tight-disks.md).
