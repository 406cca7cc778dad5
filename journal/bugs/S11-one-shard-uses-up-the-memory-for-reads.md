# S11. Large reads of one shard use up their node's memory for reads

**Still open.** It came with the fixes of S6 and S7, which bounded what used to take gigabytes, and so they were kept.

**Found by** a model that tried to break those fixes.

**How it shows.** Four clients scan a tag of 2 million keys, or repeat an `MGET` of 30,000 keys in a shard whose holders are frozen. On another shard of that owner, an `MGET` of 500 keys, a `GET` of 600 kB and a
conditional write on that value then wait up to 1.5 s, and about one in five gets `-OVERLOADED`. Small reads are not affected, and no answer is wrong. Release 0.2.0 passes the second case.

**Cause.** A node has one line for 64 MiB of large reads, and a grant lasts for the whole attempt. An `MGET` of 410 keys reserves on its first try, and a range's room grows to the whole budget.

**Ways to fix it.** Cap one shard's share, and let other shards' reads pass those that wait for it. Let a range ask for the size of the row that stopped it.

[A patch](../patches/spare-room-for-large-reads.patch) keeps spare room for other shards. It has had neither the full checks nor a tester, and is not applied.

**Test.** `test_long_scans_of_one_shard_starve_no_other`, in `tests/known/test_scans.py`. It is expected to fail.
