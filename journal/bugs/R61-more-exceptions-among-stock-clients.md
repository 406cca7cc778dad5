# R61. "Stock clients work unchanged" had more exceptions

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a model reading the project's records.

| What showed | Cause | Now |
|---|---|---|
| redis-py 4.3.4 could fail inside itself when it read from backups | After `-MOVED` it patches one slot's list of nodes, and keeps an index into the old, longer one | With `reinitialize_steps=1` it fetches the whole map instead. Without that, our test of a resize ends in an `IndexError`. The test that was skipped runs |
| ioredis refuses a `pipeline()` whose keys have different backups | It compares whole lists of nodes, before it sends. A primary's shards do have different backups, and listing others would send reads to nodes that lack them | The manual says to keep one to a `{tag}` |
| node-redis looks for a new owner only after 5 s | Its default | The manual's example has the setting; see [C3](C3-node-redis-in-an-orderly-stop.md) |
| `redis-cli -c` drops a redirected transaction | It repeats only the command that was redirected | As before: an error, with nothing applied. Redirecting at the first queued command would have it run that outside the transaction |

All four are the libraries' own, so the server did not change.

**Tests.** `test_reads_from_backups_see_each_write`, and `test_clients_notice_no_resize_or_orderly_stop_and_outlast_a_kill`, which runs every client at once, set up as the manual says.

**Cost.** About 25 s of tests.
