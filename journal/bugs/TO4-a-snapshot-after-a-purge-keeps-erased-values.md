# TO4. A snapshot that follows a purge keeps the erased values

**Found by** a model acting as tester. **Open.** With the archive on, keys were deleted and purged, and then a snapshot was taken. Their values stayed in the place after every earlier base had gone.

**Cause.** A snapshot keeps each shard's last base, and the log from there on. Until the next bases, those are from before the purge.

**Why it is open.** We had no time for the whole fix, and have not tried one. It has three parts: a base must be due when a shard's erasure ends, a snapshot must wait for those bases, and their log must begin after the purge's cut in every shard, since shards share log objects. An idle shard has no manifest that late.

**Workaround.** After a purge, wait for twice `--base-every` before a snapshot that is to be kept. The command and the manual no longer call only earlier snapshots affected.

**Test.** `test_a_snapshot_that_is_taken_after_a_purge_holds_no_erased_value`, an expected failure.
