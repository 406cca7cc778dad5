# SEED1. The simulator's audit read old manifests

Area: testing. Kind: bug. State: fixed.

**Found by** seed 758 of `tercet_sim --wide` at commit 2ca102b4, one in over a thousand.

**How it showed.** The disks had a listed file on one holder, while status counted no shard with a single copy.

**Cause.** Status was right. The audit learns a shard's files from the holders' saved manifests, and gives those 3 s to drop a file that has been merged away.
But it read only each shard's own file. A holder writes four of those a second, and the other shards' changes go to one shared backlog. With 16 shards, the own file can be over 4 s old.
We listed the file's holders every 100 ms. The backup, too, deleted it within the 3 s, which a holder does only once a later manifest is on its disk.

**Fix.** The audit reads the backlog too, with the holder's own parser. That is stricter, since it now also sees the newest files. Seed 758 passes at that commit with this change alone.

**Test.** `ManyShardsOnDisks.ListTheirFilesWithinThreeSeconds`.
