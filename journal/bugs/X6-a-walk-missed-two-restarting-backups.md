# X6. A walk over the backups missed keys with the default number of copies

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** Two backups of four were restarting when the client fetched its list. It missed 100 of 400 keys.

**Cause.** As in W3b, with both of a shard's backups away.

**Fix.** [One rule for all walks](W3a-a-walk-missed-keys.md), with its cost. A backup lists every shard for `longest_walk` after any change of its map.

**Test.** `Walks.BackupsListTheShardsOfThoseThatTheClientWasNotToldOf`.
