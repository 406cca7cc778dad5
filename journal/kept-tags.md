# Keeping a shard's tags across epochs

Area: scans. Kind: decision. State: current.

## The problem

Every epoch dropped the shard from the [directory](details/scans.md#the-directory), even if only a holder changed. Removing a merge node had 512 shards read whole again, and a `RANGE` on an idle cluster took 184 to 287 ms against 3.
The stems of a shard that left were never freed, so a rolling restart filled a directory with room for 1.75 times its share, and shards failed to fit 185 times.

Now the same removal lists nothing, and the slowest `RANGE` took 18 ms. The same restart finds room for every shard. Each is one run on a busy machine. A new owner still lists the shard.

## When a listing may be kept

It must hold every live key. A key can come in these ways, and each has a test that failed without its rule.

| A key comes by | Rule | Test |
|---|---|---|
| A write that the next epoch commits | Batches that are in doubt at the seal are noted | `KeptTags.WritesThatTheNextEpochCommitsAreFound` |
| Another owner | The listing goes when the shard is seen to leave, and also unless the new epoch's log goes straight on from the one last served here | `KeptTagsOfTwoOwners.*`, which fails only with both removed |
| A salvage that loses a deletion | The same, since a salvage's leap lies between the two epochs | `KeptTags.AKeyThatASalvageBringsBackIsFound` |
| A restore's runs | It goes with each manifest of a shard that is filling, also the one that an epoch opens with | `Restore.ItsKeysAreFoundByOwners*` |

Keeping it whenever the epoch's number rose by one was shorter, and misses the first, third and fourth.

## Freeing

The set and its sweep have since [changed](tag-lists.md).

| Option | |
|---|---|
| A sorted set for each shard | Freed at once. But each scan searches every set: by arithmetic 0.1 ms twice on each owner of 114 shards, against microseconds |
| One set, swept (chosen) | The room counts as free at once, and 1,024 stems are looked at each millisecond. Stems that stay meanwhile only cost a needless read |

A shard can return before the sweep has passed. So the sweep erases only what the shard's set of hashes does not know. Shards that did not fit are listed again once a sixteenth of the room is free.
Each of the four tests of `TagDirectory` failed without its part of this.

## A second look

A model that did not write it ran a source and a following standby on real processes, with a new tag in every write. Nodes of both were killed and paused 16 times. The archive was given a hole, so that the standby loaded every shard again. The source was purged, and the standby promoted.
None of 28,755 calls of `RANGE` missed a key that a `GET` had found just before, and no walk with `SCAN` did. Salvages were only read.
