# TE2: One dead write node stopped the archive for five minutes after a long outage

Area: archive. Kind: bug. State: fixed in part.

**Found by** a tester (a model), on real processes. The fix of REC5 made it, and no release has it.

**How it showed.** An outage of the repository outlasted the held log, and one of three write nodes was dead when it ended. The archive went on after 303 s, with a hole of 321 s. On release 0.6.0 it took 8 s, with a hole of 26 s.

**Cause.** A backup awaited every silent member that might have the records. An empty reply did not tell a node that never had them from one that had let them go for lack of room.

**Fix.** A node that held the record, and let it go for its age or for lack of room, answers `FetchCommitted` with `kNotFound`. Once a write node has said so, and no other node that answers has the record, the backup awaits nobody. No message has a new field, and only an asker that names an epoch gets the error, which released programs never do.

**Other ways.** These were reasoned about, and not built. A backup could go by its own log, but it has more shards than a write node and runs out of room first, so REC5 would return for outages that write nodes can bridge. Beginning the new chain at once, and filling the old one later, needs two writers for one shard.

**Cost.** The dead node may have had more room than the one that answered, and then the hole could have been avoided by waiting. The wait of five minutes remains if no write node can say that it let the record go: when those that had it are all down, have restarted since, or run an older release.

**Test.** `ArchiveAfterALongOutage.GoesOnWithoutADeadWriteNode`. In one rerun of the tester's case, the archive went on after 8 s, with a hole of 32 s.
