# TF3: Two clusters gave their bases one name

Area: archive. Kind: bug. State: fixed.

**Found by** a model that tried [the fix of TF2](TF2-two-histories-in-two-chains.md) on two real clusters.

**How it showed.** A stopped cluster and an unprepared copy were started together, 14 times. Five seconds later, four exports were not refused, and three of those had shards of both. After 25 s more all four were refused, and both clusters had stopped archiving.

**Cause.** A base is named by its manifest's version, its index and its second. Idle clusters that start in the same second agree in all three, so one's base replaces the other's. The catalog knows a chain only by its bases, and so sees one history in each shard. The loser's audit then begins another chain, which shows the fork. If both stop before that, it never shows.

**Fix.** From format version 5 on, a base's name ends in its chain's id in place of its second, which no reader took from the name. Both bases then stay, and the catalog names the fork. A program of 0.5.0 calls such a base damaged, where a fourth number would have made it pass over the base in silence. Until `tercet upgrade`, names are as before.

We did not choose to count the log of chains that have no base. A copy that starts a little later leaves such log, and then stops by itself, so that would spoil an archive that is sound.

**Test.** `ArchiveHistory.TwoClustersThatBeginChainsInOneSecond*`. It replaces an expected failure that deleted the bases by hand, and so could not see a cure by names.

**Tried by a model that did not write it,** with no fault found. Real processes of 0.5.0 began an archive, and went through a rolling restart and `tercet upgrade` under writes, with a base every 4 s and sweeps. A backup was killed afterwards.
Snapshots from before and after, `verify`, restores, the feed and a standby cluster were all right. The order of names changes only between chains that agree in version and index, and so in their second too: one of those used to replace the other.

A program of 0.5.0 gave no wrong row. It refuses `latest`, and its sweep deletes nothing. But the manual says that a damaged object may be deleted, so the changelog now says that these are sound.
