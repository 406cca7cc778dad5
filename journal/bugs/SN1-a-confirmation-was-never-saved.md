# SN1: A confirmation of the time was never saved

Area: time. Kind: bug. State: fixed.

**Found by** `ArchiveErasAcrossAStop.BeginWithASmallStep`, when a change of the archive redrew its timing.

**How it showed.** `confirm-time` gave up after 30 s, "waiting for half of the machines to save that", though their disks had room.

**Cause.** A confirmation is saved after the time that follows it. With the archive on, each poll first saves the last time and then notes a new one. `SavedNumber` ignored a number that came during a save. So if a confirmation met a save, every poll began by saving the old time and ignored the new. The two were never equal again, and the count and the era were never saved.

**Fix.** A number that comes during a save is saved next. It costs nothing.

**Test.** `SavedNumber.ThatChangesDuringASaveIsSavedNext`, and the test that found it, unchanged.
