# TO4: A snapshot that followed a purge kept the erased values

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

The first snapshot after a purge waits for new bases, which copy every rewritten file. Release 0.4.0's sweep keeps the originals too. Its backups write no early base, so during an upgrade such a snapshot may wait for `--base-every`. A model acting as tester found that wait unexplained (GK3), and the command now names its cause and its cure.

## Tests

`Snapshots.OneThatFollowsAPurgeKeepsNoErasedValue`. Without the fix it finds one value in a file and one in a log object.
