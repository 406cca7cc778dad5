# C32. Pipelined scans each waited their own 6 s if a failing read stood between them

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing the clients. The fix of [R31](R31-pipelined-scans-wait-in-turn.md) was too narrow.

**How it showed.** An owner and the only controller were down. A backup got four scans across shards, each followed by a `GET` of a slot of that owner. Each scan waited out its own deadline.

**Cause.** A connection remembers a scan's failure for 500 ms, and the `GET` took longer than that to fail.

**Fix.** The time that any read spends in failing no longer counts, as was already so for scans. A write needs no such rule, as the scans behind a refused one fail at once.

**Test.** `Ordering.ScansMeetAnOutageOnceThoughAReadBetweenThemWaitsForItToo`. The case above passes.

**Cost.** A scan that had waited may be refused though its own shards are back, while other reads of its connection still fail.

**What failed.** Counting only reads that end as unavailable. A backup's read ends as moved, even if there is no owner to name.
