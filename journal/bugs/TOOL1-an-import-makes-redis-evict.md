# TOOL1: An import makes Redis evict keys, and reports success

Area: tools. Kind: bug. State: fixed.

**Found by** a tester (a model), in release 0.6.0.

**How it shows.** From an idle server at 75% of its `maxmemory`, with values of 100 KB, 164 to 178 of 2,000 keys ended in neither store, with exit code 0. Under `noeviction`, a full server refused the import's `MULTI`.

**Cause.** The import asked for 1,000 values at once, and unread replies count toward `maxmemory`. A key that had vanished was passed over in silence.

**Fix.** `ReadRedis` asks for types and sizes first, and keeps the unread replies within a quarter of the server's free room. It uses no transaction. `RedisWatch` refuses a server that may evict and has under 512 KiB free, or no room for a value twice over. It fails if `evicted_keys` changes, and if `INFO` says nothing. At first it also refused a full replica, which evicts nothing by default, and every server whose `INFO` lacks `maxmemory`. A tester (a model) saw that, and both are imported now, with the smallest window (`test_a_full_replica_is_imported`, `test_a_server_that_names_no_limit_of_memory_is_imported`). A full replica with no link is still refused, since it may be the last copy. [The decisions](../tools-and-later-orders.md) have the options.

**What it costs.** A page takes one more round trip, and more on a server with little room. A server that is full and may evict needs `noeviction` first, since even a first `GET` makes it allocate. If the source's writers are not stopped, a key may get one write's value and the next one's expiry.

**Test.** `test_a_server_that_is_short_of_memory_loses_no_key`, `test_evictions_that_others_cause_fail_the_import` and `test_it_is_right_or_fails_whichever_reply_of_the_server_goes_wrong`.
