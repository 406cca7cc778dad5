# R32, R47. A start in debt, and failures that were never explained

Area: speed. Kind: bug. State: open.

**Found by** a model reading the project's records.

## R32. A start reads its whole log

**Reproduced, and left: it costs time only.** Two write nodes with no merge node took 1.9 GiB of debt in eight shards. Then they and the backup were killed and started again, twice, on three cores and with their files in the page cache.
The first start shared those cores with a build.

| Start | Every shard takes writes after | 20,000 old keys are read after | A scan across shards after |
|---|---|---|---|
| Plain | 8.0 s | 9.4 s | 9.5 s |
| With a block of each owner's largest top file overwritten | 5.1 s | 6.7 s | 12.0 s |

One owner met the damage and rebuilt that one top from the log. The other had not met it by then. The default limit of 8 GiB was still not tried.

A start checks every record because a member must know what it holds before it vouches for a log. Doing less would be work on speed that puts that at risk, so none was tried. A lower `debt_limit_bytes` bounds the time.
No promise names a time for it, so there is no test that is expected to fail.

## R47. Failures that were never explained

**Not reproduced.** Seeds 90 and 357 failed on trees that no longer exist, and any change of a message draws the seeds anew, so the same numbers are other runs today. Seeds 1 to 300, and 357, pass.
The rolling upgrade and the rolling restart left no output to go by, and were not run again for this page, nor were 200 machines.
[R23](R23-starved-nodes-are-found-down-again-and-again.md) shows that a busy machine can give both `-CLUSTERDOWN` and shards that never stop moving, but nothing ties it to those runs.
