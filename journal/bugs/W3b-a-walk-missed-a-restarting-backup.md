# W3b. A walk over the backups missed a restarting one's keys

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing the answers of a real cluster.

**How it showed.** With one copy, the client fetched its list while a backup restarted, walked it later, and missed 200 of 400 keys.

**Cause.** The others listed that backup's shards only while those had no reader.

**Fix.** [One rule for all walks](W3a-a-walk-missed-keys.md), with its cost. A backup lists every shard for `longest_walk` after any change of its map.

**Test.** `Walks.BackupsListTheShardsOfThoseThatTheClientWasNotToldOf`.
