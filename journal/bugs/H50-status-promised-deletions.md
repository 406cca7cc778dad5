# H50. Status said that shards took deletions while every one was refused

Area: control. Kind: bug. State: fixed.

**Found by** a model that tried to break the fixes of full disks.

**How it showed.** Another program took the last byte of the only backup's disk, with 2 MB not yet handed over. Status said "4 take only reads and deletions", and each `DEL` got `-OVERLOADED`.

**Cause.** The refusal is right: a deletion needs its second copy too, and that disk had no room for it. The sentence claimed more than the leader knows.

**Fix.** Status now says "take only reads, and deletions while there is room", and `/health` speaks only of reads. Only words changed, so there is no new test, and no cost.

**Not chosen.** A field in each shard's report that says whether it takes deletions. The error that a client gets already says so.
