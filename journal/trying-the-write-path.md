# Trying the cheaper write path

Area: testing. Kind: decision. State: current.

[Those changes](write-latency-floor.md) made records views of shared buffers, pooled the batches, sorted flushes and let the
log wait. We found no lost write and no wrong answer. One wait had been added, and four tests rested on their seeds.

## The order of records hid nothing

Three tests had failed when every flush was sorted. These are their failures in 24 shifts of the seed.

| Test | Before the changes | After | After, all flushes sorted |
|---|---|---|---|
| `NearTheLimit.TheOwnerOfAHotShardIsNotRelieved` | 5 | 7 | 7 |
| `Ward.ThreeNodesThatAreSlowAtOnceAreEachBlamedForTheirOwnFault` | 5 | 4 | 1 |
| `ScanInResize.AWideOneIsNotRefusedThoughItsRangeIsWrittenAllTheTime` | 10 | 7 | 10 |

- **A sound backup lost its votes** in five of the first test's seven. The hot shard's owner said that it trailed, and was
  believed, since a loop that is late with work is not named slow. An owner whose loop is over 100 ms late is now not
  believed. That left 4 failures, of which two were still a backup's. After a redraw there were 2, both of
  [the owner itself](bugs/HS1-a-hot-owner-passes-for-slow.md).
- **The stuttering owner is relieved** in the second test's failures too, but after 14 s and not 12. It has to wait for the
  trial of another node's relief, and its delay of 113 ms is barely over what counts as harm.
- **The wide scan takes over 5 s** in the third, after which the client hangs up. Its disks take 100 ms a call.

## The log waited for the next beat's flushes

Behind links of 2.5 ms, a flush arrives so late in its beat that the next beat's lie within the log's 1.5 ms. The wait now
ends with the beat. These are simulated medians on [noisy links](noisy-links.md) without lookups, as means of 16 seeds.

| The log waits | ms |
|---|---|
| Before the changes | 16.6 |
| Up to 1.5 ms | 17.5 |
| Only in the first millisecond | 16.8 |
| Up to 1.5 ms, and until 3 ms after the beat | 16.9 |
| Up to 1.5 ms, and until the beat ends (kept) | 16.8 |

The last gives up least where links are short. Its effect on real syncs was not measured.

## What held

Seeds have at most 8 shards and five clients, so none sorted a flush or had a heavy stream. The sites
`log.order_small_flush`, `log.share_small_piece` and `write.heavy_flush` of `Chaos` now reach those paths.

| Trial | Outcome |
|---|---|
| 400 seeds with those three always firing, and 300 plain ones after the fixes | None failed, with the commit checker. |
| Kills, freezes and restarts under 250,000 writes a second offered, with 256 and 1,024 shards | All 300,000 keys were right on their owners and on both backups. |
| The same with half of the nodes at 0.5.0, at 150,000 | The same. |
| The same with AddressSanitizer and 1,024 shards, at 30,000 | The same, and no report. |
| An owner whose followers are all frozen for 4 s, with 1,024 shards | 171 MiB against 158 before, 238 against 178 at the peak after they woke, and 147 against 131 when idle again. One pair. |
| A lone writer, eight that wait, and a lone writer just after a stream | No difference beyond the noise, in three pairs of 1 s. The lone writer's median was 119 to 129 µs against 124 to 155. |
| The changes' four new tests and the changed one | Each failed with its rule broken. |

By reading, a batch's views end before its record does: `OnSealing` comes before `Leader::Stop`, and `OnCommitted` before the
record is freed. A step of the wall clock costs `GroupCommit::OnBeat` no extra wait beyond a beat.
