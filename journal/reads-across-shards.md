# Reads across shards

Area: speed. Kind: decision. State: current.

**Problem.** With 1,024 shards a cold `GET` cost all servers 20 µs, ten times Valkey's, and with 16 shards 8. A shard has one or two reads in a turn of the loop. So each read had a query, a pin, an entry in a map, four callbacks, a round of confirmation and a search of its own, in which every cache miss was waited for alone.

**Result.** A cold `GET` costs half as much, and an absent one a third to a half. **Every target is missed:** 5 µs for a cold `GET`, 12 for `MGET` and 50 for `PREFIX`.

## Figures

`benchmarks/reads.py --shards 1024 --seconds 2` ran on 32 virtual cores, old and new alternately, three times. It has 5 million keys, three write nodes with caches of 256 MiB, a gateway and a closed loop. No answer was wrong. Each figure is µs of all servers' CPU for a request.
The host took cores away during the third pair, for 78 s in the old run and 152 s in the new.

| Request | Before | After | The owners' part, before and after, in the first pair |
|---|---|---|---|
| Cold `GET` | 22.9, 19.9, 44.9 | 11.3, 10.6, 20.9 | 10.8; 4.6 |
| Hot `GET` | 6.3, 4.9, 21.0 | 4.1, 4.2, 14.7 | 3.6; 2.1 |
| Absent `GET` | 11.5, 7.7, 31.7 | 3.7, 3.9, 7.4 | 7.8; 2.1 |
| `MGET` of six | 43, 43, 130 | 29, 36, 87 | 22; 12 |
| A meter's `PREFIX` | 117, 122, 304 | 96, 105, 178 | 55; 46 |
| A backup's `GET` | 19.2, 24.9, 46.8 | 15.0, 16.4, 45.3 | 3.2; 3.3 |
| One `SET` to five cold `GET`s, for each of the six | 26.0, 28.2, 62.8 | 21.6, 23.8, 68.4 | 11.7; 9.8 |

The rate of cold `GET`s did not rise: 211,000 and 187,000 a second before, and 195,000 and 212,000 after. The one merge node's loop is full, and it now answers in time, so fewer reads are hedged to the backups.
Valkey was not in these runs. With 256 shards there are only local trials, on a machine at a load of 100 to 160. They showed no gain for cold `GET`s outside their noise, 3 to 8% for `MGET` and 13% for `PREFIX`. In a deep pipeline the old path already had several keys for each of 256 shards.

## The design

- **One stage for all shards.** `shard/read/read_stage` takes `GET`s, queries of up to 32 keys and lookups. It seeks 32 keys at a time in memtables, runs and the row cache. Runs used to send a `GET` down the slow path, even if it was cached.
- **One flat batch for each holder.** An ask is a few varints and its keys, and an answer is the stored states. `KeySearch` gives each key its own list of runs, so the misses of different shards overlap.
- **One echo for each partner.** Each read checks the echo against its own shard's leader. What it does not confirm goes to the shard's own question.
- **One attempt.** Whatever is unusual starts again in the shard's queue, which still does all waiting and retrying. A flat batch becomes ordinary queries when it is hedged or refused, and the holder turns what needs its disk into queries. So the windows, budgets and hedges exist once.
- **A meter's rows travel as the reply.** The holder writes bulk strings, and the owner lays the top's rows over them. No row gets a string for its key.
- **Cached rows outlive a hand-off.** The top keeps the filters of the runs that it has just forgotten. A row of the era before is taken over when it is read, unless a filter may hold its key.
- **Rows of up to 36 KiB are cached,** and `MGET` outside `MULTI` makes no transaction.

The changes were timed only together. The first three rows of the table show the first three changes, and `PREFIX` shows the fifth, with a prefetch of each data block. The last two are covered by tests, and their gains were not timed apart.

## What failed, and wrong guesses

- **The first record of a read held a whole `Query` and a `DeepQuery`,** about 700 bytes, and the stage ran once a turn. It gained nothing in a local pair: 2.50 µs on the owners against 2.48. With thousands in flight, each of four visits to a record missed the cache. A `GET` now has 192 bytes, records are prefetched, and a full group is sought at once.
- **The lease was checked for each read.** That reads two clocks, which was 4% of an owner. It is now checked once for each echo.
- **A hedge made a query of every key,** even when the budget for repeats let none go. On a noisy machine that put the old cost back. Such a batch now stays flat for up to 200 ms, unless its holder is suspected.
- **Adding a row to the cache waited for its bucket,** 5% of an owner. Buckets are now prefetched, and filled 32 at a time.
- **We expected objects to be the whole gap.** At 100,000 reads a second in an open loop, a third of an owner was the kernel, since a turn had about a dozen keys and still sent an echo and a batch.

## Not built

- **Invalidating a cached row at each write.** It would put a cache miss on every write.
- **Keeping the filters of several hand-offs.** One already keeps each row that is read once between two.
- **Flat asks for a salvaged shard.** They would need its descent. It uses queries, one for each read.

## What is left

- **The holder is now the largest part of a cold `GET`, at 4.3 to 4.7 µs.** About 40% of it is reading, checking and expanding a block of 4 KiB for one row. Smaller blocks, or a cache of rows there, are the next things to try.
- **All of a shard's reads go to its merge node first,** while backups idle. Spreading them would raise the rate.
- **A backup still asks its owner once for each shard.** One question for all of an owner's shards needs a new message.
- **`MGET` still has a job, a query and rows.** It could have a place in the connection's ring, as `GET` has.
- **A `PREFIX` still has its own pin, queue entry and confirmation,** and 8 KB pass through the kernel three times.
