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

A model compared the testers' lists with the code and the journal at 230f1477, and ran nothing. These have no fix, no proof that none exists, and no expected failure. The worst come first in each list.

Seen, or plain from the code:

- The runbook's way back from `--wal-dir` empties that folder, and so deletes its `set-aside/`.
- A user with `+@all -scan` can list every key with `EXPORTFROM`. Whoever has the cluster's secret can [join a node, or speak as a controller](bugs/R48-R49-R50-a-deployment-open-to-its-network.md).
- Beside a program that keeps filling its disk, a node failed 10 of 12 starts (ML2). It may borrow the same two spent pieces of its reserve each time.
- A restart of the nodes of 16,384 shards failed once on an overloaded machine, with 15 of 64 sampled shards taking no write. No rerun finished; on that machine 0.4.0 did not even start. It needs a quiet one.
- A busy heir's proposal can be replaced though its epoch has opened, so `BusyHeir.*` fails 2 of 110 draws.
- A cluster that is restored from a source with fast clocks [refuses short expiries](bugs/V13-keys-expired-late-after-fast-clocks.md) under a healthy status (MT5).
- Two gateway seeds broke the checker's rule for fences, and only one was [traced](sender-fence.md).
- At a node, `INFO keyspace` gives a user with no keys an empty reply, and not `-NOPERM`. An inline word such as `{"a":1}` closes the connection.
- Each seen once: a surge of 1,500 deep pipelines collapsed with no fault, two large writes lost their receipts within 25 s, and status never became healthy in an upgrade of a thousand shards. Purges under load often took over 15 s, and nobody waited for their end.

Left by a fix, as its page says:

- A repeat can run twice beside a [frozen](bugs/JL4-JL5-a-frozen-process-let-repeats-run.md) or [unrelated](bugs/JL10-a-repeat-outran-another-processs-fence.md) old process of a gateway, and a [full table](bugs/JL6-JL7-JL13-the-table-of-fences.md) forgets a lost watch.
- A second of the archive can lack a [renewed key](bugs/JO5-a-renewed-key-expired-in-the-archive.md) if its owner pauses. An [import](bugs/JO1-an-import-sent-acknowledged-rows-again.md) sends an uncertain row again.
- A [slewed clock](bugs/UC1-UC2-UC6-UC7-UC8-UC11-UC12-a-boot-clock-was-trusted.md) is not corrected with fewer than two other machines in reach.
- Shards still wait in the rests of [H5](bugs/H5-a-cut-off-leader-keeps-its-lease.md), of [tiny disks](bugs/tiny-disks-the-reserve-was-too-small-for-the-seals.md), and perhaps of [O63](bugs/O63-a-salvage-waited-on-one-broken-link.md).
- Scans across shards, receipts and arriving files ignore a [container's limit](bugs/memory-limit-huge-requests-passed-a-small-container.md).

From reading, with no record of a try:

- `Positions::Forget` and `Confirm` compare the cached times of different threads, so a local read may miss what a scan has shown.
- `AwaitArrivals` drops the connections in transit if descriptors run out in a reload.
- A watched transaction with a large reply is sent twice, and may abort needlessly.
- The packaged units share one config file, so a `wal_dir` in it goes to every node of the machine.
