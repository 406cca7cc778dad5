# What a backup does with the log

Area: storage. Kind: decision. State: current.

A backup must answer reads of writes that are not yet in the deep levels. Building a top of its own repeats the owner's
flushes and small merges, and that CPU counts against every write.

| Option | State |
|---|---|
| Build its own top | Chosen. |
| Only index the log: the top holds positions, and a read fetches the record | Built: [patch](patches/index-only-backups.patch). |
| Receive the owner's runs | Only reasoned. The backup would still need a memtable for the unflushed writes, and each run would cross the network once more. |

## Numbers

`benchmarks/variants.sh` at c5c43a4; [the method](disk-and-network.md#method). Two runs of each write mix for the own top
and one for the index; one run of 2 s for each read.

| | Own top | Index only |
|---|---|---|
| *state*: writes per core-second, p99, disk bytes per user byte | 87,700-94,000; 6.7-6.9 ms; 4.7-5.0 | 94,500; 6.7 ms; 4.8 |
| *history* | 13,100; 5.6-5.7 ms; 3.3 | 13,400; 5.4 ms; 3.4 |
| *large* | 1,500-1,510; 5.8-6.8 ms; 3.3 | 1,490; 5.9 ms; 3.4 |
| Hot `GET`s from backups, per core-second | 404,000 | 59,100 |
| Any `GET` | 138,000 | 52,700 |
| Meter scans | 17,800 | 1,470 |

An earlier run of *state* at cddd7c3, before the row cache, gave 89,500 against 90,500 writes, 184,000 against 49,900 hot
reads, and 14,500 against 1,340 scans.

## Decision

Backups build their own tops. The index saves no more on writes than two runs of one build differ by, and makes reads 2.6
to 12 times dearer. It could not have saved much: in the earlier run the backups used 0.24 of 1.11 cores, and 0.23 with
the index, since they still sync the log, sort the keys and copy the deep files.

The small budgets keep much of the data in the top, which makes the index's reads look worse than they would on a large
store. Backups that nobody reads would lose nothing by it.
