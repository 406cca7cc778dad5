# TO4: A snapshot that followed a purge kept the erased values

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

With the archive on, keys were deleted and purged, and then a snapshot was taken. Their values stayed in the place after every earlier base had gone.

## Cause

A snapshot keeps each shard's last base, and the log objects from there on. Until the next bases, those are from before the purge.

## Fix

While a snapshot is wanted, a shard whose base precedes its last purge gets a new one. The backup that takes the snapshot finds each purge's end in the log that it reads, and waits for those bases.

That is not enough, since shards share log objects, and an idle shard's log is needed from the purge's cut on. The object with that cut may also have an erased value. So the backup writes a copy of each such object with only the records that it needs, and the snapshot lists the originals as not kept. Sections may overlap anyway, so readers of any release take the copy with no new rule.

## Other ways, and wrong guesses

We could have waited until each shard's deep levels cover the last shard's cut, but an idle shard has no reason to hand over. Our first try waited for ever: a backup's manifest of whole files is only an outline, and did not name the purge.

## Cost

The first snapshot after a purge waits for new bases, which copy every rewritten file. Release 0.4.0's sweep keeps the originals too. Its backups made the snapshot wait, which was [GK3](GK3-a-snapshot-waited-for-an-old-backup.md).

Release 0.4.0 promised that a snapshot copies no data while the archive is on. No fix can keep that here. Right after a purge, the place has a live row only in a file that also has an erased one. The snapshot must keep the row and not the file, so something must be copied. The next bases would have copied the same files, and now need not.

## Tests

`Snapshots.OneThatFollowsAPurgeKeepsNoErasedValue`. Without the fix it finds one value in a file and one in a log object. `test_a_snapshot_that_follows_it_keeps_no_erased_value` runs real processes.
