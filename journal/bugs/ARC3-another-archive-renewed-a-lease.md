# ARC3: Another archive at the same path renewed a lease

Area: archive. Kind: bug. State: fixed.

**Found by** a tester (a model), on real processes.

**How it showed.** After a take-over, the old archive was moved aside and the new site archived to the same path. When the old site's power returned, it acknowledged 100 of 100 writes.
The other way round, a backup with the wrong endpoint found an earlier cluster's fence, and closed its cluster.

**Cause.** A look for fences asked only whether some object had the label's name.

**Fix.** The rule is that a request counts only if the label was this archive's, and the same mistake was sought in every use of the place.

- `ListFences` checks the label before and after the listing. A check on one side alone misses a swap in one direction.
- A fence, and a log object, count as written only if the label is right afterwards.
- A sweep checks the label between each listing and its deletions. It used to check once, at its start, and would have emptied an archive that took its path meanwhile.
- Write nodes forget the fences of a place when the archive starts in another. They used to overrule those too, and the digest in the log then matched no standby's.
- Two clusters could both label one empty place. Each now leaves a claim, and looks for the other's. A conditional write would be shorter, but not every S3 server or shared folder has one.

**Tests.** `ArchiveIdentity.*`, which swaps the place at every single request, and `Promotion.TheFencesOfAnEarlierPlace*`.

**Cost.** Three more small reads a second for each backup, and one for each folder in which a sweep may delete.
A first `archive start` that is killed within its few requests leaves a claim, which keeps other clusters out until it is deleted. The refusal names it.

**What is left.** A copy of the archive has its label, and passes for it.
