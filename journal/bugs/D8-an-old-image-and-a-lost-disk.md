# D8. An old image and a lost disk brought old values back

**Found by** a model testing for lost data.

**How it showed.** 200 keys were overwritten while the third member stalled, and all three members were killed. The owner returned empty, and the standby on an earlier snapshot.
All 200 keys read old, and status said `Healthy`.

**Cause.** An image from a node's last process vouches for it, and two vouchers of three were enough.

**Fix and cost.** Those of [D7](D7-a-blanked-last-write.md). An image from a process's lifetime can't hold the note that the process stopped in order, so beside a lost disk it is not believed.

**Test.** `LastCopyOfAWrite.StopsTheShardIfItsNodeReturnsOnAnEarlierImage`.

## Both holders on old images

That fix left three ways to lose writes with no refusal: both members that hold a record return on images, so that every member vouches; a plain salvage goes on over one image; or the image is of a running node of 0.1.0.
In each, someone else usually knew better, and nobody asked.

**Fix.** One value, `Reached`: an epoch that has served, and how far it had committed. No opening may fall short of it (`FallsShort`), with or without a plain salvage.

- Owners put their commit position into each report. The leader keeps the furthest, sends it with each proposal, and stores it in the shard's record whenever it writes that, or finds the owner down.
- A new owner asks the old epoch's holders (`log/bystanders`), unless the members that never restarted settle the matter. A backup answers with the last commit that it was sent, and any holder with its manifest's epoch and `covered`.
- Holders also tell a new leader the epoch of their manifests, which covers one that an old etcd does not name.

It is compared by epoch first. What an earlier epoch reached says nothing against a later one, so a salvage needs no step that takes it back.

**Tests.** `BothOnImages*` has one test for each party that may know, and for each kind of plain salvage. Each was seen to fail with its party's word left out. In `models/epoch.pml`, `TWO_IMAGES` passes
in 6 and 22 million states for two and three members, and `NO_BYSTANDER` gives this bug. The tests `OldImages.*` relied on a plain salvage that dropped known writes, so they now keep those who know out of reach.

**Cost.** A varint in each shard's report, and one more write to etcd for a shard that can't fail over. After a restart of all members, one round trip, or until a dead holder is [found down](X22-a-slow-holder-was-not-waited-for.md). A restore of nodes beside a newer etcd
now needs `--accept-loss` even within one epoch. The fields are at the ends of their structs, and owners of 0.2.0 ignore them. Speed was not measured.

| Not chosen | Why |
|---|---|
| Sealing the other backups, whose replies have a commit position already | They would remember the proposal and tell of others, which widens what must be fenced. Merge nodes know no commit. |
| Waiting for holders that are down | One dead merge node would then stop a shard after any restart. |
| Writing positions to etcd all the time | 16,384 shards would write hundreds of keys a second, and an idle control plane writes none today. It would help only if the controllers stop with the nodes, and every holder is an image too. |
| Noticing a copied folder by its inodes | A snapshot of the block device keeps them. |

## What is left, and why no fix is possible

Take two runs. In both, the controllers are down, and the members' block devices are saved at some instant.

1. The members lose their power at that instant, and later start again.
2. They run on, and two of them acknowledge a write. They lose their power before any hand-off, and start again on the saved devices.

From the start on, every process has the same bytes on its disk and in its memory, and gets the same messages. The clocks agree too, since the outage of the first run may last as long. So the cluster does the same in both. In the first it must serve, with no operator:
that is the promise that a write outlasts a power loss of every machine. So it serves in the second, without the write.

The argument fails only if something that does not go back hears of each write before it is acknowledged. That is a third copy, or a controller on the path of every write, which ends the promise that writes go on while the control plane is down. Any such witness can be restored along with the others.

All else only narrows the case, by asking more of those who happen to know. The cluster asks all that are up. To wait for those that are down, or to distrust a folder whose files were born anew, would stop shards that have lost nothing, and leave the two runs above as they are.
A holder that was down and returns with a later manifest comes too late.

`test_a_write_outlasts_old_images_that_nobody_can_contradict`, in `tests/known`, is expected to fail. It copies files, since it has no block device to save.
