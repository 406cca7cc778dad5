# What the fixes after 0.4.0 cost, and what is still unchecked

## Speed

The two commits ran alternately on an idle guest with 32 cores of an AMD EPYC. In the first run of 0.4.0 the host was busy.

```sh
benchmarks/compare.py --dir scratch --up='--write 3 --merge 1 --backup 2' --no-read-back --runs 1 --scale 0.1 --seconds 8 --cases rollout expiring --stores tercet --gateway
```

| Thousand writes per core-second | 72d5279e | 5fe1ea4c |
|---|---|---|
| The rollout mix | 152, 193, 191 | 170, 199, 162 |
| Writes with an expiry | 201, 276, 229 | 222, 248, 225 |

The medians are 11% and 2% lower, and both lie within the old range. Runs this short would not show a loss of a tenth. Each bug's page has its cost in availability.

The later fixes have not been timed. Those most likely to cost are the smaller default of `memtable_bytes`, hand-offs of every shard within `hand_off_after`, and the extra copy of each log record for X31.

## Testing

| Code | Testers, all models | Finds |
|---|---|---|
| 0.4.0 | 3 | 32 |
| The first fixes | 4 | 30, a third of them caused by a fix |
| b01d0733 | 3 | 31. Four records with 5.1 million requests broke no rule; a fifth, on an overloaded machine, broke two of recovery |
| The fixes after b01d0733 | 6 | 30, 13 of them caused by a fix |

So a fix that nobody else has tried should not be trusted. The fixes of those last 30 have had no such try. X31, X24, O63, H5, X42, Y1, V8, Y2, W8, H9, H26 and tiny-disks were only read, and most of UL1 to UL7 not even that.

## Leads

- An older case that restarts the nodes of 16,384 shards failed once on an overloaded machine, with 15 of 64 sampled shards taking no write. No rerun finished; on that machine 0.4.0 did not even start. It needs a quiet one.
- Under such load, a new cluster's `local up` once asked for `confirm-nodes`.
- `Pacing.ClientsThatWait*` fails on 5 to 10% of draws. About one gateway seed in 800 gets the `-UNCERTAIN` of a third owner, which the checker does not allow.
- `BackupShard::Pin` does not check whether a standby is being loaded again.
- `Restoration::switched` stays set, so a second `promote` may report success after the source was forced open.
- `Series::Put` may allocate for every record since an old one that a salvage takes back.
- Seed 615 can no longer be replayed. `TimeSeeds` now judges deadlines by the true time.
