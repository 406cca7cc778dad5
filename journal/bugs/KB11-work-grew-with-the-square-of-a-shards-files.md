# KB11. Work grew with the square of a shard's files, and all manifests took one turn

Area: storage. Kind: bug. State: fixed in part.

**Found by** [a trial with 7,000 files in each shard](../wider-upkeep.md#thousands-of-files-in-a-shard). A failover or a purge
stalled a write node for 60 to 107 ms, and a restore's copies took time with the square of its files.

**Cause.** The guide to each missing or staged file was sought in the whole manifest, in three places. After each copy,
`Puller::StartSome` passed every file that waited for a source, and counted all copies for each. An owner committed the
manifests of all its shards in one turn.

**Fix.** Guides are listed once for each run. Between ticks the puller gives up after 16 files that have no slot, and it keeps
count of each source's slots. The commit of any record of 8 KiB or more keeps to [the turn's budget](../long-turns.md).

**What is left.** The trial needs a patched build, and was not run again, so these gains are only reasoned and have no test of
their own. A holder still takes the manifests of a restart as they come.
