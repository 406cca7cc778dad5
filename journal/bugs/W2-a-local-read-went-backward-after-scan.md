# W2. `READONLY LOCAL` went backward after `SCAN`

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing the backups.

**How it showed.** On a backup that its map did not list yet, `SCAN` showed a new key and the next `GET` answered nil, for about 260 of 300 keys.

**Cause.** `SCAN` read through the owner, and `GET` from the backup's copy under an older proof. The connection asked for a newer proof only after a scan with no shard.

**Fix.** It asks after every command that is ordered against all others. We went through what a backup answers: only those reach another node's data, and they are `SCAN`, `DBSIZE`, and
`PREFIX` and `RANGE` across shards. `GETVERSION` may ask the owner for the time, but then reads the backup's own copy under a new proof.

**Since [W8](W8-a-pause-that-stopped-the-boot-clock.md)** only gateways make local reads, and the rule is theirs.

**Test.** `GatewayReads.ALocalReadShowsWhatAScanAcrossShardsHasShown`.

**Cost.** One round trip to the owner for the first local read of a shard after each page of `SCAN`. Not measured.
