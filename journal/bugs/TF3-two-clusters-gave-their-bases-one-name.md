# TF3: Two clusters gave their bases one name

Area: archive. Kind: bug. State: fixed.

**Found by** a model that tried [the fix of TF2](TF2-two-histories-in-two-chains.md) on two real clusters.

**How it showed.** A stopped cluster and an unprepared copy were started together, 14 times. Five seconds later, four exports were not refused, and three of those had shards of both. After 25 s more all four were refused, and both clusters had stopped archiving.

**Cause.** A base is named by its manifest's version, its index and its second. Idle clusters that start in the same second agree in all three, so one's base replaces the other's. The catalog knows a chain only by its bases, and so sees one history in each shard. The loser's audit then begins another chain, which shows the fork. If both stop before that, it never shows.

**Fix.** From format version 5 on, a base's name ends in its chain's id in place of its second, which no reader took from the name. Both bases then stay, and the catalog names the fork. A program of 0.5.0 calls such a base damaged, where a fourth number would have made it pass over the base in silence. Until `tercet upgrade`, names are as before.

We did not choose to count the log of chains that have no base. A copy that starts a little later leaves such log, and then stops by itself, so that would spoil an archive that is sound.

**Test.** `ArchiveHistory.TwoClustersThatBeginChainsInOneSecond*`. It replaces an expected failure that deleted the bases by hand, and so could not see a cure by names.
