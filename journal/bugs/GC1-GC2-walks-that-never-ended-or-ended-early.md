# GC1 and GC2. Walks that never ended, or ended early

Area: scans. Kind: bug. State: fixed.

**Found by** a model that tested the gateway's `SCAN`, before its release. Nodes had both as well.

**GC1.** 5,000 walks took turns, a page each. After 40 rounds none had finished a shard of 200 keys: each had got the first 20 keys 40 times. The table held 4,096 cursors, so every walk lost its cursor before its next page,
and a lost cursor starts its shard again. A walk whose pages alternate between two gateways goes round in the same way.

The table is now bounded by 32 MiB and not by a count. No size ends the loop for certain, so a cursor also counts, in two spare bits, how many pages in a row have started the same shard again. The third gets an error that names the cause.
Keeping cursors at the shard's owner would serve two gateways, but would repeat keys at every move.

**GC2.** A cursor that named a shard which does not exist, such as one from a larger cluster, gave an empty last page. It now starts at the beginning. An invented cursor that names a real shard still starts there, as it does in Redis.

**Speed.** A page of 10 keys costs the same one or two round trips as a page of 100. So the default `COUNT` is 100, and a page passes over 2,000 keys that don't match before it counts them.
Seconds for 2.96 million keys, on a busy machine and an `-O1` build; the figure marked ~ is scaled from a run that was stopped after 10 s:

| `redis-cli` 7.0 | Before | After | Valkey 9.1 |
|---|---|---|---|
| `--scan` | ~60 | 9.5 to 10.8 | 6.9 |
| `--scan --pattern '*12345'` | Over 10 | 1.7 | 20.8 |
| `--bigkeys` | Not timed | 51 | 42 |

**Tests.** `Scans.ThousandsOfWalksTakeTurnsAndAllEnd`, `.ACursorThatNamesNoShardStartsAtTheBeginning`, `.APageGoesOnPastKeysThatDoNotMatch`, and `Cursors.*`.
