# BK5: A rolling restart made a hole in an archive in S3

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

With 1,024 shards and 30 ms for each request, restarts by the runbook left 79 seconds unreadable.

## Cause

A backup made two requests for each shard, one after another, before it shipped any. That took up to a minute, in which status was healthy, and the next restarts dropped the log that nodes held for the archive.

## Fix

The S3 store makes up to 32 requests at once wherever they are independent: for resuming, the catalog, walks of the log, bases, sweeps, snapshots and `verify`. Readers also fetch the small sections of neighbouring shards in one request, where they made one for each shard and second.

## Other ways, and wrong guesses

Keeping the held log through a restart also covers an outage of the place. That came later, with [AR4](AR4-restarts-in-an-outage-make-a-hole.md).

## Cost

Up to 32 threads and connections for each of a backup's jobs, and 64 MiB more in a reader.

## Tests

`test_with_many_shards_and_slow_requests_a_restarted_backup_soon_ships_again_and_an_export_needs_few_requests`.
