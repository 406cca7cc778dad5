# OU5. A rolling replacement that waited for `/health` lost every shard

Area: control. Kind: bug. State: fixed.

**Found by** a model acting as tester. Backups and merge nodes were replaced in turn by empty ones, with copying slowed to stand for large nodes. All 8 shards lost their deep files.

**Cause.** `/health` asked only for a map and a working disk, and no probe told whether the copies were back.

**Fix.** `/ready`, `/live` and `tercet status --wait`. A node's `/health` fails while `/ready` does. [readiness.md](../readiness.md) has the options, and how the tests were seen to fail.

The same fix ends US3, in which the runbook's wait never ended while a trouble stood.

**Tests.** `PacedByAProbe.*`, `Probes*`, `test_ready.py`, `test_ready_under_an_earlier_leader.py`.
