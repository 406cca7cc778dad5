# RO4. While a shard lagged, one missing base let the last readable second expire

Area: archive. Kind: bug. State: fixed.

**Found by** a model that tried [SW9's fix](SW9-a-lagging-shard-left-no-second-to-read.md). **Fixed.**

**How it showed.** One shard had been down for longer than `--keep-for`. Another's oldest base was moved out of the place for 5 s, and put back. The archive then had no second that could be read, in 3 of 3 runs.

**Cause.** The sweep spared the last second that all shards have. With the base away there was none, so it spared nothing.

**Fix.** While no second can be read, no base expires. One can be read again as soon as every shard ships.

**Cost.** The archive grows meanwhile, as it does in any lag.

**Test.** `ArchiveLag.TheLatestSecondOutlastsBasesThatAreAwayForAWhile` fails without the fix: "the archive has no time that can be read".
