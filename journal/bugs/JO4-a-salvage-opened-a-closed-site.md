# JO4: A salvage opened a standby or a demoted site to writes

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

**How it showed.** A closed cluster lost every copy of some shards, and was salvaged. Those shards took over 6,000 writes with no `promote`, and at a standby the first one ended the follower for good.

**Cause.** Only a shard's manifest said that it was closed, and a blank one is open.

**Fix.** The leader notes in the archive's order whether any shard is closed. That lies in etcd and on every node. A salvage that accepts a loss at such a site demotes a shard that it finds open. A follower or a restore fills that as before, and `promote --take-over --now` opens it. It is no proof for a planned switch until `demote` is run again.

**Other ways.** The other shards' reports tell nothing if all are lost, and the leader's memory ends with it. A shard that came back as loading could never be promoted once the place is lost too.

**Cost.** One write to etcd when a site closes or opens, from version 4 on. A shard that is salvaged while a promotion is unfinished, or while other slots are still being restored, stays closed until the next `promote --take-over --now`.

**MA2.** A model acting as tester found that the first fix let a take-over of such a standby succeed with no fence, since it passed for the end of a demotion. A follower could then close it again. Without `--now` that is now refused until the follower has filled the shards. With it they count as used, so a follower fails, and leaves no fence: the shards no longer know whose standby they were.

**Tests.** `Promotion.*LostEveryDisk*`.

**Seen to fail** at a999a71e in a build in which a salvage ignores that the site is closed.
