# K36: A purge left a hole in an archive that lagged

Area: archive. Kind: bug. State: fixed.

**Found by** a model that compared the manual's pages. **Fixed.**

**How it showed.** The place was away for 80 s, with far less log than nodes hold for it. A purge ran meanwhile, and those seconds could never be read.

**Cause.** A purge held the log's old files for 30 s at most, so that a broken archive would not stop an erasure.

**Fix.** It waits until the archive has that log, says so, and names `tercet archive stop`. So the operator chooses between the two.

**Other ways.** Failing at once would also end a purge that needs only a few more seconds.

The end of a drain had the same limit, which was [JO2](JO2-a-drain-erased-log-that-the-archive-lacked.md).

**Cost.** A purge lasts as long as an outage of the place, or until the log outgrows its hold.

**Tests.** `ArchiveOutageWithAPurge.*`. They replace `Purge.DoesNotWaitForABrokenArchive`, which demanded the bug.

**Seen to fail** at a999a71e in a build in which a purge holds the log for only 30 s.
