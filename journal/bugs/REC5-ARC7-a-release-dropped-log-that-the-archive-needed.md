# REC5, ARC7: A release dropped log that the archive needed

Area: archive. Kind: bug. State: fixed.

**Found by** two testers (models), on real processes. It explains KB23.

**How it showed.** While the repository was away, a shard's members were killed a second apart and restarted, or a cluster replaced its backups and then lost one process. 30 to 46 of 256 chains broke, and 16 to 46 of 64, though no disk was lost.

**Cause.** A hand-off can cover records before a new member has copied them, so that only former members have them. The log dropped records in three places, and only the trim held them for the archive. A release did not, nor did the step that rules out the tail of an old epoch.
A backup also took a node's silence for a lack of the records, and gave the chain up after 10 s. And it kept the start of its last wait if the records then came by the log, so its next wait had no patience.

**Fix.** Every record leaves the log through `LogStore::KeepOnly`, which holds it, whether or not it is known to have committed. The backup names the epoch whose records it wants, and learns earlier epochs from their successors' open records. It gives a chain up only once the members of that epoch and the next have answered, or have been silent for five minutes.

**Other ways.** The testers proposed that a former member ask the owner which of its records have committed. The owner can't always say: an opening leaves out the epochs that its checkpoint covers, so after two quick epochs nobody but the records themselves knows where the first ended. Longer lineages would have changed the succession of epochs for the archive's sake.
The open records are among those that the archive needs, so the walk back succeeds whenever the nodes have all the records.

**Cost.** `FetchCommitted` has two more fields, which release 0.6.0 ignores. Nodes of that release still drop records at a release. If an outage had outlasted the held log and one of the shard's members was dead too, the shard's new chain began up to five minutes later than before. [TE2](TE2-a-dead-node-stopped-the-archive.md) has removed most of that cost.

**Tests.** `ArchiveRestartOfMembers.*`, in which 6 to 8 of 64 chains broke for each seed before the fix. `ArchiveRestart.OfTheLastHolders*`, which failed too, and `HeldForTheArchive.AreAllThatARelease*`.
A first form of the former, with 16 shards and syncs of 20 ms, passed without the fix: new members copied the records before any hand-off.
