# LOG7: A backups-only scan is read on the owners

Area: scans. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** With the only backup of half of the shards down, such a user's `GET`s were refused, but its counts across shards had every key. So write nodes took a load that the rule should keep from them.

**Cause.** `Gathering` falls back to a shard's owner, and does not know the user's rule.

**A fix, not yet tried.** Carry the rule in the query.

**Test.** `test_a_backups_only_scan_is_never_read_on_owners` in `tests/known/test_backup_reads.py`.
