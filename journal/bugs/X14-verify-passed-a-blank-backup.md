# X14. `verify --without` passed while the spared node had the only copy

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the core, as it tried to break the fix of D5.

**How it showed.** The only backup came back on an empty disk after it had lost its shards. For about a second `verify --without merge-1` said that every file was sound, with 0 of 20 MB on the backup. If the owners could not reach that backup, the
command never ended.

**Cause.** A holder verified the shards that its map gave it, which were none, and nobody asked whether each shard had been verified somewhere. A shard of which no owner had told it counted as pending for ever.

**Fix.** Each holder lists the shards of which it has a verified copy, and the command succeeds only when they cover the cluster. A shard with no word from its owner counts as stuck, which fails the command after 10 s.

The next tester showed that a backup which only the operator could reach passed with 3% of the data, by its own last manifest. The command now also fails if status has one of its holders down at the end.

**Test.** `Scrubbing.OnlyAHolderOfAShardSaysThatItsCopyIsSound` holds the holder's side, and `test_verify_does_not_pass_a_holder_that_is_cut_off` the last part. The tester's two cases on real processes pass.

**Cost.** None. **What is left.** A holder whose disk is too small for its copy keeps the command waiting, with its progress shown.
