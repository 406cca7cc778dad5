# X2. A damaged list of segments hid a lost segment

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** The owner's disk was lost. On the backup, the newest segment and `node/segments` were empty, as a repair of the file system may leave them. All 200 keys read old.

**Cause.** A list that was damaged, unreadable or missing was taken for an empty one. It had to be, since a failed save removed the list, so that a full disk could still free segments.

**Fix.** The first list is written before anything else, so a folder that has been used and has no readable list is damaged. A read error is tried three times. On a full disk the list
is written over in place, with as many entries as fit. After any other failure the old list stays, and the save is repeated a second later.

`Disks.AnAddedBackupFreesTwoFullOnes` then failed: it had relied on the few bytes that removing the list set free, without which a spare segment can't be renamed. Such a spare is now removed, and a new file takes its room.

**Tests.** `LogEnd.AListOfSegmentsThatIsDamagedOrMissingIsDamage`, `FullLogDisk.FreesSegmentsAndKeepsItsList`.

**Cost.** A node that an earlier release left with a full disk and no list stops vouching at its upgrade. So does one that loses power
while it writes a list of several sectors in place.

**Left as it is.** The list is saved by the workers that copy files, and can lag by more than a second. Since [D7](D7-a-blanked-last-write.md), only a salvage relies on how recent it is.
