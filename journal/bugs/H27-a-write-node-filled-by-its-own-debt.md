# H27. A write node that its own debt had filled could not hand over

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the log and the control plane.

**How it showed** in 0.2.0. While the merge node was away, new keys filled a write node's disk of 160 MiB. Long after
its return, 86 MiB of debt had not moved, every flush failed for lack of space, and all writes were refused.

**Cause.** Only a hand-off trims the log. An offer needed a flush of every memtable and then a merge of all runs, on the same disk, and the room kept for that was a sixteenth
of the disk, whatever they needed.

**Fix.** The hand-off now needs less, rather than the disk keeping more.

- An owner whose flush or merge finds no room offers its oldest run as it is. That writes nothing, and frees the run and its log.
- So the most that a hand-off can need is one flush. A write node is full while it still has that, and what its log gains in the 2 s that the news takes to reach other owners.
- Flushes and small merges stay out of the last of the disk. Before, they could take the room for the install that trims the log.
- A member that is nearly out of room stores no more records of a log that can commit without it. Before, it wrote until no byte was left, and then could not even record its release.
- A node hands over early when its debt is large against its free space.
- A backup has the same trouble: its log and tops go only after the same data has arrived once more as files. Its tops now count towards being full. That was not enough:
  tops that replayed a backlog took the very room that the hand-offs waited for, so a backup now drops them. And the room that hand-offs leave for merges blocked the last one, while the log that it would have
  freed stayed, so they may now count on that log.

Lowering the debt limit to a third of the disk was considered and not built. The brake would then answer a full disk with minutes of ever slower writes, and an owner that takes over
a shard inherits debt that no limit of its own has seen.

**Test.** `FilledByItsOwnLog.OfNewKeysANodeHandsOverAndRecovers`, for a write node and a backup; `SpareBackup.AStandbyWhoseDiskTheLogFillsRecovers`.

**Cost.** A write node under 20 GiB is full at a tenth free, where it was a sixteenth, and any at up to 32 MiB and 2 s of log more. Runs that are offered unmerged are not compressed until the merge node merges
them. Each flush and step of a small merge asks for the free space. Speed was not measured.
