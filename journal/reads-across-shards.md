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

## What a second reader found

No answer was wrong, but two bounds on memory had gone with the batcher. The figures are peaks in single local trials.

| Fault | Trial | Before the stage | With it | Mended |
|---|---|---|---|---|
| A `GET` kept a value from memory until its confirmation, even past the 8 MiB for such answers. | 64,000 `GET`s of 20 KB at an owner whose members are frozen | Not run | 347 MiB | 46 MiB |
| Each `GET` asked its holder with 256 KiB of room, which 32 used to share. The owner dropped most of those values. | 80,000 cold `GET`s of 200 KB from clients that don't read: the merge node; the larger backup | 195; 91 MiB | 503; 407 MiB | 303; 200 MiB |

A group's `GET`s now share 1 MiB, which leaves each the 32 KiB that a flat reply may carry. So the holders still use more than before.
An owner with 80,000 unread replies of 15 KB peaks at 1,350 MiB, against 1,010 to 1,070 before. That is within the manual's formula, and its cause was not sought.

**What held.** `tests/upgrade/test_reads.py` checks each reply of `GET`, `MGET`, `EXISTS`, `STRLEN`, `GETVERSION`, `PREFIX` and `IFNEWER` against a model. It does so in a cluster that is half 0.5.0, through `tercet upgrade`, and with a frozen holder. Keys of 0, 4,096, 4,097 and 70,000 bytes got the right value or error.
Of 1,500 seeds of the simulator, 600 before these fixes and 900 after, none gave a wrong read. Restores, reloads, purges and salvages were only reviewed for the row cache: each ends the top or its era, or changes no row.

**Planted faults.** Fourteen were put into the new code, one at a time.

| Fault | Caught by |
|---|---|
| A cached row outlives its change, by one hand-off or by two; none outlives a hand-off; large rows are not cached; a newer row does not hide a bundled one | The stage's tests |
| A deadline that has just passed is ignored, in a row or a bundle | A test that was added for it. In 40 seeds only the first was caught. |
| A row that was cached without its value is taken | Nothing. It fails to expand, and the read starts again. |
| The stage ignores the echo's stamp | Nothing, even in three scripts written for it: a deposed owner hears of the seal first. `Leader::OnEcho` now uses the same predicate, which `echo_test.cc` covers. |
| The stage ignores the lease, or the end of the epoch; it caches the row of a lookup with `newer`; a short page's bundle ends a read; a load keeps cached rows | Nothing in the stage's tests. The first four also passed 16 to 40 seeds. The other tests were not run on them. |

`tests/whole/staged_read_test.cc` now plays the shard, its partner and its holder. With one more test of the stage, it catches the
faults of the last three rows.

**Planted again (KB36).** A later reader took the table above for the present state, and nobody had shown that last sentence. So [a patch](patches/planted-faults-of-the-read-stage.patch) plants 16 faults in one build, and `$PLANT` chooses one.
The six were indeed caught. But those tests play the shard themselves and send only queries, so the same mistakes still passed in the real shard, in a plain `GET` and in a flat batch. The first run had the stage's tests and three of `Lease.*`.

| Fault | Caught before by | Test that was added |
|---|---|---|
| 1, 2: the stage ignores the stamp, or the lease | `OneStagedRead.IsNotConfirmed*` | `OneEarlyGet.IsNotReleased*` |
| 3, 14: it ignores the epoch's end, everywhere or at the holder's answer | `OneStagedRead.StartsAgainIf*` | `OneEarlyGet.IsWithdrawn*`, for the first |
| 4, 15: it caches the row of a lookup with `newer` | `OneStagedRead.CachesNoRowThat*` | |
| 5: a short page's bundle ends a read | `ReadsAcrossShards.ABundleThatIsAShortPage*` | |
| 6, 7: a load keeps cached rows; a row without its value is taken | `OneStagedRead.TakesNoRow*`, `.AsksTheHolder*` | |
| 8: `OwnedShard` says that the lease lasts | Nothing | `Lease.ConfirmsNoReadFromTheMoment*` |
| 9: it takes any echo | Nothing | `ReadsBesideMoves.*` |
| 10: it does not end its reads' epoch | `Owner.AnAnswerFromBeforeAChangeOfEpoch*` | |
| 11: a `GET`'s early value is released with no echo | Nothing | `OneEarlyGet.IsReleasedOnlyByTheEcho` |
| 12: it is released when the read should start again | `ReadsAcrossShards.ADeepRowIsGone*` | `OneEarlyGet.IsWithdrawn*` |
| 13: the epoch's end is ignored only at the echo | Nothing | `OneStagedRead.StartsAgainAtOnce*` |
| 16: only a flat batch caches the row of a lookup with `newer` | Nothing | `OneStagedRead.CachesNoRowOfAFlatBatch*` |

Fault 8 hid behind a second fence: a node refuses all reads once it believes that its lease has ended. After a leap of the wall clock that takes 3 s, and the new test reads within them.
The test of fault 9 counts the shards' own questions, and shows no stale read, since a deposed owner still hears of its seal first. No test found a bug in the unchanged code, and the new ones passed on at least 30 other seeds.

Of the batcher's tests, those of joining and waiting went with that behaviour. The stage's tests now cover a read that is too large alone, and `GET`s that are too large together.
