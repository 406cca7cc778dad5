# BK6: The archive joined two histories

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

Every folder of a stopped cluster was put back from a cold copy. A new snapshot then had the abandoned values of all 200 old keys, and lacked 34 of 200 new ones.

## Cause

The backup waited until the log had reached the place's old end, and appended from there.

## Fix

That of [RV2](RV2-a-copy-wrote-into-the-originals-archive.md): the backup finds that its log lacks the chain's last record, stops, and says so. `demote` fails with the same words, and `snapshot create` shows them.

## Other ways, and wrong guesses

Beginning a new chain would suit this case. But to the backup it looks just like a trial copy beside a live original, which must write nothing.

## Cost

Nothing is archived until the operator names a new place. The runbook's way back to images, with a salvage, goes on in the same place.

## Tests

`ArchiveHistory.AClusterThatWentBackToAColdCopyWritesNothingMoreThereAndSaysSo`.
