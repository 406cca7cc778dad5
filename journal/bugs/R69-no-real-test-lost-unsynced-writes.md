# R69. No test of real processes checked the syncs

Area: testing. Kind: bug. State: fixed.

**Found by** a model reading the project's records.

**How it showed.** It did not. A killed process loses no write, so `src/posix` could have skipped every sync and passed `make test`.

**Fix.** `test_power_cuts.py` preloads `disk_cache.c`, which saves the bytes that each write replaces until a sync of that file has ended, and makes each sync take 10 ms. The test stops all nodes at once under load, and takes
the unsynced writes back. It goes on until three cuts have each lost some of a log, with three members and with two. Every shard must serve again with no operator, and the history must pass.

The product passed. Four faults were planted, one at a time:

| Fault | Result, in both shapes |
|---|---|
| The log is never synced | Shards never serve again |
| The log is synced before each write and not after it, so only the last write is at risk | Lost writes: the bench got 4 and 33 wrong answers |
| Tables and value files are not synced | No shard serves again |
| Small files, such as the identity and the manifests, are not synced | No shard serves again |

**Cost.** Two tests of about 15 s.

**What is left.** Creations, renames and removals are always kept, and no write is torn. Only the simulator tests those, and so the syncs of folders.
