# TREE4: A backup that has fallen behind never catches up under writes

Area: storage. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** A backup with a slightly slower disk was down for 5 s, while one shard was written faster than old files may be copied. 95 s later it had copied over 110 MiB for 37 MiB of data, and still lacked most of it.

**Cause.** An install needs only the quickest backup. `Mirror::WantMissing` takes the files that a late one has missed for old ones, which go at the capped rate.

**A fix, not yet tried.** Count all files since the holder's return as new, and slow hand-offs if those pile up.

**Test.** `test_a_backup_catches_up_under_writes` in `tests/known/test_copies.py`.
