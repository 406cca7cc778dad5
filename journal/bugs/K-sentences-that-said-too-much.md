# K9, K15, K16, K17, K18, K19, K20, K21, K23, K24. Sentences that the program contradicted

Area: testing. Kind: bug. State: fixed.

**Found by** a model that listed the manual's promises, and a model that tried them on real processes.

In each the program does what is meant and the sentence was wrong, so only the sentence changed. None cost anything, and none has a test of its own.
[Contradictions in the manual](../contradictions-in-the-manual.md) has the outcome of every K entry.

| Id | The sentence said | What is so | Page |
|---|---|---|---|
| K9 | `IFNEWER` makes every repeat harmless. | Only if no writer uses a plain `SET`, which clears the version. Nil does not mean that the value is still there. | clients.md |
| K15 | Without `READONLY` a backup redirects reads. | It answers `SCAN` and `DBSIZE`, as a Redis replica does. | commands.md |
| K16 | A start removes all files of the top. | It goes on from those that are listed. | file-formats.md |
| K17 | 48 MiB waits for a slow peer, and `memtable_bytes` covers the memtables. | That is for records. A lane may hold 288 MiB, and spare chunks add an eighth. | memory.md |
| K18 | Nothing in memory grows with the keys. | The directory does, up to a bound. | sizing.md |
| K19 | `debt_limit_bytes` is the most debt. | Deletions may pass it by a sixteenth. That a failover passes it too is a bug, U2. | cli.md |
| K20 | A controller's `/health` fails while a shard does not serve. | Only the leader's does. | CHANGELOG.md |
| K21 | A connection without `AUTH` is closed after 60 s. | One that has sent nothing may wait an hour, since pools open them early. | commands.md |
| K23 | Any two members commit a write. | They must be in two zones. | architecture.md |
| K24 | Placement knows no racks. | It knows zones; those runs named none. | scaling.md |
