# D8. An old image and a lost disk brought old values back

Area: log. Kind: bug. State: fixed in part.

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
- A new owner asks the old epoch's holders (`log/recovery/bystanders`), unless the members that never restarted settle the matter. A backup answers with the last commit that it was sent, and any holder with its manifest's epoch and `covered`.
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

## Marks

One case stayed: the controllers are down, nothing has been handed over, and every member returns on an image. This page called that impossible to fix, since a power cut at the moment of the images leaves the same bytes.
But that holds only if everything that could remember goes back. In the test the merge node stayed up, and had merely not been told.

**Fix.** Peers store how far each process has synced its log, and a node that falls short of that does not vouch. The [decision](../absent-member.md#marks) has the options.

**Tests.** `BothOnImages.StopItAtOnceThoughOnlyTheMergeNodeStoodBy`, `BothOnImages.StopItThoughThatMergeNodeLostItsPowerToo`, `AbsentMember.IsAwaitedBesideAnOldImageHoweverOftenThatRestarts`,
`test_a_shard_refuses_when_every_member_returns_on_an_old_image`, and `NO_COMPARISON` in `models/absent.pml`. `OldImages.*` and `WaitForItWhileItIsUpAndOutOfTheirReach` need a case in which nobody else knows, so they now keep the merge node's marks out of reach too.

**What is left.** An image passes if no peer that answers has a later mark. That is an image of about the last second before a stop under load, or one whose peers are all away or on images too.
Only a witness on the path of every write would close the first, and nothing the second.

Beside an absent member or a lost disk, such an image [no longer lets a shard go on](KN1-a-shard-went-on-without-the-last-copy.md). It still does if both copies of a write go back, and every member answers.
That leaves the very bytes of a power cut at the moment of the images, after which the shard must serve. `KnownLog.EveryMemberReturnsOnAnImageThatNoMarkShows` is expected to fail.

**Why that has no fix.** In the test, all who heard of the write go back to before it, and the others were off meanwhile. So every disk is as in a run in which the power failed before the write. Clocks don't tell either, as an outage may last any time.
A program that refuses the one refuses every power cut. To tell one more node before each acknowledgement would stop writes while it is down, and its disk may go back with the rest. What remains is the operator's `tercet prepare-image`, which puts the difference on the disk.
