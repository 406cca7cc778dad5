# RO1, RC3. `tercet salvage` exited with 0 though its shards could not be read

Area: control. Kind: bug. State: fixed.

**Found by** two models, one testing the operator's tools and one the core, in the check that [JC5](JC5-a-plain-salvage-waited-for-a-hung-disk.md) added.

**How it showed.** After a power cut, every holder of a shard was away or empty. The shard was stuck on its log first. The salvage freed that, and exited with 0 after 0.3 s.
Reads got `-CLUSTERDOWN`, and a moment later status showed the shard as stuck on its files.

**Cause.** For the first second of an epoch, status takes any live holder to have the files, since the owner has yet to hear from them. A salvage always makes an epoch, and the command's check fell into that second.

**Fix.** When no shard is stuck, the answer to a salvage counts a shard with files only once its owner has seen a holder with all of them, or that second is over. So the command goes on checking, names the files, and exits with 1.
It orders no second salvage by itself, also with `--accept-loss`: that would give up files that the operator has not been told of.

**Cost.** The command may take a second longer. One that was run in that second [exited with 1](SO1-the-exit-code-of-a-salvage.md) at first.

**Tests.** `SalvageAfterAPowerCut.TheCommandFailsIfNoHolderHasTheFiles` failed in 5 of 5 draws without the fix. Its twin keeps one holder.
