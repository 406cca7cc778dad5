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

Later commits ran the rollout mix alone, in the same way:

| Commit | Thousand writes per core-second | 72d5279e beside it | b01d0733 beside it |
|---|---|---|---|
| 7fc74754 | 160, 175, 169 | | 182, 191, 193 |
| 9d897fb4 | 175, 175, 179, 168 | 191, 191, 188, 206 | |
| ca6f3b71 | 150, 163, 165 | 188, 177, 181 | |
| 4fc81247 | 169, 160, 164 | 176, 172, 188 | |

So all the fixes together cost 7 to 10% of the writes for each core. Writes with an expiry cost more: at 4fc81247 they ran at 180, 189 and 209, against 225, 256 and 262, which is 26% fewer. Backups spent twice the time on each, and write nodes a quarter more.
The disks write 2.7 bytes for each of the user's and not 1.8, and the largest process takes 410 MiB and not 3,250. That points to the smaller default of `memtable_bytes`, which we did not time alone.
The p99 of writes went from between 25 and 28 ms to between 28 and 29. The cost in availability has not been measured as a whole.

## Testing

| Code | Testers, all models | Finds |
|---|---|---|
| 0.4.0 | 3 | 32 |
| The first fixes | 4 | 30, a third of them caused by a fix |
| b01d0733 | 3 | 31. Four records with 5.1 million requests broke no rule; a fifth, on an overloaded machine, broke two of recovery |
| The fixes after b01d0733 | 6 | 30, 13 of them caused by a fix |
| 7fc74754 | 3 | 28. Six records had 6.9 million requests, and one showed JC10 |
| The fixes after 7fc74754 | 6 | 22, 15 of them caused by a fix. Two records with 3.4 million requests broke no rule |
| a999a71e | 3 | 6. Four records with 5.4 million requests broke no rule |
| The fixes after a999a71e | 1 | 2, both in `confirm-time` |

So a fix that nobody else has tried should not be trusted. Of those after a999a71e, only NL2's, PO1's and plain salvages have had a try. The fixes of those last 22, of LD1 to LD4 and of slow nodes have had one short try at most. Nobody has run a salvage of a restored shard on real processes, nor H14's fix at a full backup.

## Leads

Those [on time](leads-on-time.md) and [on the archive](leads-on-the-archive.md) have been tried. These were seen, and have no fix and no expected failure:

- A restart of the nodes of 16,384 shards failed once on an overloaded machine, with 15 of 64 sampled shards taking no write. On that machine 0.4.0 did not even start. On a quiet one it passed, at 7fc74754.
- `BusyHeir.*` still fails on rare draws, as the heir is [slow](bugs/BH1-a-busy-heir-was-made-to-start-again.md). With H14's early merges forced on, seed 467 stayed overloaded.
- One draw of `GatewayFaultRun` 43 got an early `-UNCERTAIN` at a removal, and [was never traced](tests-that-fail-now-and-then.md).
- Each seen once: a surge of 1,500 deep pipelines collapsed with no fault, two large writes lost their receipts within 25 s, and status never became healthy in an upgrade of a thousand shards.
