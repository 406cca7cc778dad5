# UO3, UO4: One request at a time never caught up

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

With twelve backups and 100 ms for each request to S3, a standby fell minutes behind (UO3), and the place grew without bound under a healthy status (UO4).

## Cause

Each backup writes a log object each second. The follower read their records one after another, and the sweep deleted them so. The fix of BK5 had covered only their heads.

## Fix

Both take up to 32 objects at once, and so does the reading of receipts.

## Cost

A follower holds up to 16 MiB more, and may read records that it turns out not to need.

## Tests

`test_a_follower_and_a_sweep_take_many_log_objects_at_once`. It counts requests in flight, since a lag would depend on the machine.
