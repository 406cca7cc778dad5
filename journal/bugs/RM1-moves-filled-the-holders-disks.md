# RM1. Moves of files filled the holders' disks, and a restart gave one holder most shards

Area: control. Kind: bug. State: open.

**Found by** a run on 107 machines. **Still open.** No key that we sampled read back wrong.

## How it showed

There were 256 shards in 3 zones, with 195 GiB of live data a copy. Each of 21 merge nodes and 42 backups had a disk of 24 GiB, which counts as full at about 17.6. That is 2.6 times its live data, and the manual asks for 2.5. Each shard's base was one file of 810 MB.

| Second | What happened | Fully copied | GiB on merge nodes | GiB that backups lacked |
|---|---|---|---|---|
| 385 | Overwrites have left nearly a quarter of garbage. | 231 | 243 | 1 |
| 445 | Merge debt is 39 GiB. | 241 | 290 | 3 |
| 460 | Two disks are full, and the debt is 92 GiB. | 213 | 305 | 4 |
| 665 | Five merge nodes have no shards. All nodes are killed at 668. | 48 | 329 | 102 |
| 695 | Ten seconds after the restart, 71 of 113 nodes are blamed for their address. | 0 | 310 | 32 |
| 703 | One merge node has 223 shards, and two backups have 163 and 104. | 0 | 326 | 353 |
| 890 | The load has long ended. 57 holders are full, 122 shards have one copy, and 16 count as not serving. | 1 | 457 | 428 |

Three single faults and two new merge nodes also fell between seconds 320 and 550. The simulator needs none of them.

## Causes

**A passing fullness moves every shard of a node.** A merge's output counts toward the line at which a disk is full, though the room above that line is kept for it. `ClusterModel::Capacity` gives a full node no share, and
`Round::Rescues` then moves even shards that are still being copied. But leaving frees nothing until every successor is whole and verified. It also abandons the merges that were about to free the disk, and the successor can't merge until it has the base.

**Moves go where there is no room.** `HasSpace` counts the shards that a node is given, and not those whose files it must still keep. So a node that has just lost all its shards looks empty as soon as it dips under the line, and gets a share of other ones.

**The restart reassigned nearly everything because the leader's dials failed.** `AddressCheck` blames a node after three misses, however many other nodes miss too. Such a node counts as stalled, so `ChooseMerger` and `ReplaceBackups` replace it at once.
Only 3 merge nodes and 7 backups were not blamed at second 695, and a stalled merger is replaced even by a node with no room. A new leader does not know the size of a shard until shards serve, so every backup had room too.
The blame had left all holders by second 705. We don't know why the dials failed. All 113 nodes were then opening TLS links to the leader and to each other.

**The shards did not go back.** A shard that is being copied may move only off a node with no share, or to a holder that this leader remembers among its last four. The overloaded nodes were not full, as they refuse files that don't fit.
The merge node still had 202 shards at second 750, while ten others had none. A leader that can't dial makes way, and its successor remembers no former holder. Other nodes were blamed at 703 than at 695, which suggests that, but the logs end too early to show it.

**Files grew with no load** because the figure is the sum of the merge nodes' disks, and each move adds a copy or a part of one that stays until the shard is whole elsewhere. At second 890 they kept files of 936 shards.

**Shards counted as not serving** most likely had no listed holder that was whole (`FilesReadable`). A full node can't be the anchor that prevents this. Reads still reach former holders, which fits the right answers. Status does not name these shards, so this is from reading.

**The wave was spread at first.** A debt of 39 GiB is about two running merges on each node, which is its limit. But once a holder is full, or the garbage exceeds any holder's spare room, `Merger::Cramped` makes each shard with a tenth of garbage due, and lifts the pace.
[The staggered thresholds](../even-merges.md#shards-that-come-due-together) don't apply to that rule. The debt leapt with the first full disks, which fits, but no counter proves it. Nor do the thresholds help much where two outputs are a tenth of a disk's room.

## Tests

Both cases of `KnownTightHolders` are expected to fail. They have 32 shards of 1 MiB on 6 merge nodes and 12 backups, with disks of 14 MiB.

| Case | With its trigger | Without |
|---|---|---|
| `AWaveOfMergesFillsDisksForAMoment` | With no fault, only 5 shards stay fully copied. | With large disks, it keeps its promise of 16. |
| `AllRestartAndTheLeadersDialsHangAtFirst` | One merge node gets all 32 shards, and a backup 19. | If the dials work, no node gets too many. |

They show how it begins. At this size the cluster is healthy again after a minute or two in most runs, so the state of second 890 has not been reproduced.
