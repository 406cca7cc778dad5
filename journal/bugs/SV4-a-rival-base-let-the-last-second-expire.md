# SV4. While a shard lagged, the base of an abandoned chain let the last readable second expire

Area: archive. Kind: bug. State: fixed.

**Found by** a model that read [SW9's fix](SW9-a-lagging-shard-left-no-second-to-read.md). It was shown in the simulator, with the rival's base written by the test. **Fixed.**

**How it showed.** One shard was down for longer than `--keep-for`, and others had the base of a stand-in whose chain never went on. After a sweep, the archive had no time that could be read.

**Cause.** The sweep kept each shard's last base from before that second, whichever chain it was of. Readers take the chain that goes furthest, and its base had expired.

**Fix.** The sweep asks the catalog which base a reader takes, and keeps that and all later ones. It never keeps less than before.

**Test.** `ArchiveLag.TheLatestSecondOutlastsTheBaseOfAnAbandonedChain` failed before the fix, with those words.
