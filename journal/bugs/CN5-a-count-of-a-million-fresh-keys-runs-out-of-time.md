# CN5: A count of a million fresh keys runs out of time

Area: scans. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** `COUNTPREFIX` of a million keys that had just been written under one tag got `-OVERLOADED` after 12 s. After their hand-off it took 3 s. Fewer long keys do the same.

**Cause.** Only reasoned: each step of the count seems to walk and sort the tag's fresh keys again, in `Memtable::Claim::Settle`.

**A fix, not yet tried.** Let a scan's steps share that work.

**Test.** `test_many_fresh_keys_of_one_tag_can_be_counted` in `tests/known/test_backup_reads.py`.
