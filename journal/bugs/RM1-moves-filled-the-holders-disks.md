# RM1. Moves of files filled the holders' disks, and a restart gave one holder most shards

Area: control. Kind: bug. State: fixed.

**Found by** a run on 107 machines. No key that we sampled read back wrong.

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
The blame had left all holders by second 705. The dials [were given up while they waited for their handshakes](../handshakes.md#dials-that-were-given-up-for-waiting-pr6-and-the-failed-dials-of-rm1), most likely. All 113 nodes were then opening TLS links to the leader and to each other.

**The shards did not go back.** A shard that is being copied may move only off a node with no share, or to a holder that this leader remembers among its last four. The overloaded nodes were not full, as they refuse files that don't fit.
The merge node still had 202 shards at second 750, while ten others had none. A leader that can't dial makes way, and its successor remembers no former holder. Other nodes were blamed at 703 than at 695, which suggests that, but the logs end too early to show it.

**Files grew with no load** because the figure is the sum of the merge nodes' disks, and each move adds a copy or a part of one that stays until the shard is whole elsewhere. At second 890 they kept files of 936 shards.

**Shards counted as not serving** most likely had no listed holder that was whole (`FilesReadable`). A full node can't be the anchor that prevents this. Reads still reach former holders, which fits the right answers. Status does not name these shards, so this is from reading.

**The wave was spread at first.** A debt of 39 GiB is about two running merges on each node, which is its limit. But once a holder is full, or the garbage exceeds any holder's spare room, `Merger::Cramped` makes each shard with a tenth of garbage due, and lifts the pace.
[The staggered thresholds](../even-merges.md#shards-that-come-due-together) don't apply to that rule. The debt leapt with the first full disks, which fits, but no counter proves it. Nor do the thresholds help much where two outputs are a tenth of a disk's room.

## Tests

These two cases of `TightHolders` failed. They have 32 shards of 1 MiB on 6 merge nodes and 12 backups, with disks of 14 MiB.

| Case | With its trigger | Without |
|---|---|---|
| `AWaveOfMergesFillsDisksForAMoment` | With no fault, only 5 shards stay fully copied. | With large disks, it keeps its promise of 16. |
| `AllRestartAndTheLeadersDialsHangAtFirst` | One merge node gets all 32 shards, and a backup 19. | If the dials work, no node gets too many. |

They show how it begins. One after the other, with a change of leader at the end, they show the rest: with no load, files kept moving for four minutes in three seeds of three.

## The fix

It began as a patch that changed only the controller, and no message or stored form. It has five rules.

1. **A holder that is full in passing keeps its shards.** It loses only those that exceed its room, unless it stays full for two minutes.
2. **Files move only to a holder with room for them,** counting those that it must still keep for shards that have left. Such a shard may return.
3. **A copy that can't end is called off.** A holder that was given more than its room loses the excess that it lacks, though those shards have not settled.
4. **No holder is blamed for its address while over a quarter of them miss.** Write nodes and new addresses are blamed as before.
5. **Shares follow a holder's most room of the last two minutes.** We had not foreseen this one. A backup's tops take a part of its room by turns, and with rules 1 to 4 those dips still made the wave copy 74 to 100 MiB.

The trials used the tests' cluster, which holds 96 MiB in all. Each cell has three seeds. The seconds count from the end of the load or of the failed dials, until status stays healthy for 15 s. A dash means not within 240 s.

| Scene | Disks, MiB | Seconds before | With the patch | MiB copied before | With the patch |
|---|---|---|---|---|---|
| Wave | 14 | 58, 63, 87 | 14, 15, 9 | 117, 115, 167 | 6, 3, 13 |
| Wave | 12 | 28, 38, 32 | 0, 29, 10 | 41, 22, 27 | 1, 7, 2 |
| Restart | 14 | 85, 22, - | 14, 20, 20 | 96, 27, 35 | 0, 3, 5 |
| Restart | 12 | -, 50, 99 | 19, 18, 14 | 74, 57, 121 | 2, 1, 0 |
| Both, and a new leader | 14 | -, -, - | 20, 2, 22 | 567, 442, 537 | 26, 3, 16 |
| Both, and a new leader | 12 | 107, -, 127 | 20, 32, 37 | 131, 120, 128 | 1, 13, 7 |

No write failed in any run, and writers waited as long with the patch as without. Smaller disks moved less, probably since few nodes had room to take anything.
One figure got worse: in the wave on 12 MiB, up to 3 shards had a single copy at once, against 1 before.

Each rule by itself, with both scenes on 14 MiB:

| Rules | Seconds | MiB copied |
|---|---|---|
| 1 | -, 128, 100 | 215, 192, 229 |
| 2 | 84, 50, 82 | 142, 97, 138 |
| 3 | -, 184, 109 | 507, 320, 253 |
| 4 | 85, 81, - | 156, 141, 242 |
| 5 | -, 102, 188 | 221, 187, 331 |
| All but 4 | 51, 62, 71 | 78, 78, 83 |

So rule 2 is what ends the circle, and the cluster recovers even if one node does get every shard.

## What a review changed

A model that had not written the patch read it, and found four gaps. Each has a test.

| Gap | Now |
|---|---|
| A holder whose disk another program had filled passed for full in passing, so its hand-offs stood still for two minutes though others had room. | A holder whose hand-off has waited for 15 s reports no room at all, and loses its shards. |
| Rule 4 left the holders that were blamed already out of its count. So where nodes came back one by one, all were blamed in turn. | They count. Only new addresses don't. |
| Nothing woke the balancer when the shards of a newly full holder outgrew its room. | That is news to the model. |
| A shard whose stand-in refused the old files never settled, so `Separate` never moved the backup that would have ended the need for it. This was the shard that never counted as fully copied in three old runs. | Such a shard may move a backup to another zone than its merger's. |

More cases of `TightHolders` drain a backup and a merge node in a wave, keep a zone away for over a minute, and join losses, a wave, a restart of all and a new leader. Each must come to rest with every shard fully copied, and did on six seeds.
The controller's tests, 496 simulated tests of disks, zones and drains, and the tests of real processes on full disks pass too.

**What it costs.** A full holder's hand-offs may wait 15 s longer for another node. If over a quarter of the holders really can't be dialled, as behind one zone's firewall, status does not name their addresses.
Write nodes are blamed however many miss, since clients may really be unable to reach them, and an owner is cheap to move.

The wave that began it has [a fix of its own](../merges-on-tight-disks.md).

**What it leaves.** A dead or stalled merger is still replaced by a node with no room if there is no other, since hand-offs need one.
