# W6. A backup forked after a plain salvage

Area: log. Kind: bug. State: fixed.

**Found by** a model testing for wrong answers.

**How it showed.** Two members returned on old images, and `tercet salvage` dropped the tail. A backup with no vote had run throughout. It served the dropped values of all 20 keys, even of ten that had been written since.

**Cause.** The new epoch gave the dropped records' indexes to its own. A top was rebuilt only after a gap in the lineage, so the backup kept what it had applied, and skipped the new records as applied already.

**Fix.** No salvage uses an index twice any more, and any new mark ends a top; see [O1](O1-old-nodes-outranked-a-salvage.md). An owner of release 0.2.0 may still salvage without a mark during a rolling upgrade, so
`FedTop::Follow` also compares which epoch made the last applied record. A backup's deep tree may hold dropped writes too, so it counts only if the log's checkpoint includes its version.

**Test.** `OldImages.ABackupWithNoVoteAgreesWithTheOwnerAfterTheSalvage`.

**Cost.** A backup redirects reads while it replays the log after a salvage. Not measured.
