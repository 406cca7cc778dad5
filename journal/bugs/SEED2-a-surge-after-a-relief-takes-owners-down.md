# SEED2. A surge after a relief takes owners down

Area: control. Kind: bug. State: open.

**Found by** `ShortOfCores.ARelievedOwnerComesBackWhenASurgeOverloadsTheOthers`, which fails at 11 of 96 seed shifts. It did so before [one standby](../one-standby.md) too, at 2 of 16. No answer is wrong.

**How it shows.** Eight owners are short of cores, and one has been relieved. Two of the others then have three shards for two, and a surge fills their loops. The relieved owner is called back after about 4 s.
But in nearly half of the runs a sound node is found down first, for a fraction of a second. Its shards overload their heirs, which are found down in turn.
One node ended with four shards of its own and ten that it stood by for. In two runs that we followed for 20 s, the cluster had not recovered.

**Causes.**

- The first false verdict is of the kind of [WIDE3](WIDE3-a-starved-node-is-found-down-again-and-again.md). In two of the three runs that we read, it was of a node that stood by for three shards. We suspect one long turn over an overloaded owner's growing batches, but did not measure it.
- A new standby is chosen by how many living owners it stands by for. The shards of dead owners don't count, so they pile up on one node.
- A node with half a share never inherits while a full one can, however many shards that has.

**What we tried.** [These knobs](../patches/heirs-in-a-surge.patch) ran on the same seed shifts. Only the second row is better, and by little more than chance. None ends the collapse, so none is kept.

| Change | Runs | Collapsed before the recall held | With a node found down | Such verdicts |
|---|---|---|---|---|
| None | 96 | 8 | 47 | 186 |
| A node with any share may inherit one shard | 96 | 5 | 36 | 153 |
| That, and a standby is chosen by all its shards | 96 | 5 | 54 | 207 |
| A standby's load counts dead owners' shards | 32 | 3, as with none | 18, against 14 | 66, against 55 |

We first blamed the sum of a node's own shards and those that it stands by for, which is 3 + 3 at worst after the relief. But the node with 3 + 2 is 99% busy too.

**The relief can also come late,** which failed 3 of the 96 runs. The owner stops for 140 ms in every 240, and its clients' wait is put at 95 to 250 ms from one report to the next. Harm begins at 100 ms, and must last up to 10 s with no long gap.
So the first relief came between 2 and 15 s after the stalls began. That is the rule at its edge, and we left it.

**Test.** `ASurgeComesWhileAnOwnerIsRelieved`, in `tests/known`.
