# Finding who is behind a load

Area: tools. Kind: decision. State: current.

Sixteen billing scans raised ingest's p99 from 18 to 170 ms, and nothing could say who sent them. Debian's Redis exporter reported 0 keys for a million.
[The manual](details/finding-the-cause.md) says what was built. This page says why.

## Counting every command, and timing few

A pipelined command costs a gateway or a node well under a microsecond. Timing it takes two readings of the clock. The slow log also needs a copy of its words, since the input is gone when the reply comes.

| Option | Why not, or what it cost |
|---|---|
| Time each input once, for all its commands | Not built. A link has one command to a frame, from many clients, so a node would still keep a record for each command. |
| Time one command at a time on each connection | Not built. It is always the first of a pipeline, which waits least. |
| A fixed sample | Not built. One slow command on a quiet process would be missed, and that is the first thing that anyone tries. |
| All of the first 500 a second, then one in 251 | 6 to 9 ns a command. |
| All of the first 200, then one in 101, then one in 1,009 | Chosen. See below. |

Each connection keeps a pointer to its user's counters, and each command has a number. So a command that is not timed costs a comparison of the user, three stores and two tests, with no lookup.
The hot tags of reads come from the same samples.

The machine was busy and has no hardware counters. `perf stat` over 3 million commands (`redis-benchmark -P 100 -c 32 -d 64`, three alternating runs) could not see the change.
So `perf record` was summed over `Intake::Take`, the hot tags and all the new functions. That leaves out the clock and the allocator. All figures are nanoseconds a command.

| | Gateway, `SET` | Node, `SET` | Gateway, `GET` | Node, `GET` |
|---|---|---|---|---|
| `perf stat`, before | 691 to 788 | 908 to 1,070 | 539 to 656 | 594 to 693 |
| `perf stat`, one in 251 | 542 to 818 | 745 to 1,044 | 600 to 667 | 581 to 654 |
| Those functions, before | 7.2 to 10.2 | 10.2 to 11.5 | 6.1 to 8.8 | 6.1 to 7.0 |
| Those functions, one in 251 | 15.9 to 17.8 | 16.1 to 18.8 | 14.8 to 15.7 | 12.5 to 17.0 |
| Those functions, as chosen | 11.5 to 15.8 | 13.7 to 17.5 | 12.5 to 13.3 | 12.5 to 13.5 |
| Before, in the runs that alternated with those | 6.4 to 7.9 | 10.6 to 12.2 | 6.5 to 8.8 | 5.5 to 6.8 |

So it costs each process 4 to 7 ns a command, or about 1%. The program of the last pair of rows also had other changes, outside these functions.

## The slow log

Valkey times only execution. Here execution is short and the waits are what users feel, so the time runs until the reply. But then each write that a scan delays is slow too, and a plain queue of 128 would hold
only victims. So the user and command with the most entries give way.

Go's client reads at most six fields of an entry, and would lose its place at a seventh, so the user takes the place of a missing name and has no field of its own.
Hiding passwords by a list of commands would miss `ACL SETUSER`, `CONFIG SET requirepass` and mistyped ones. So no argument of a command without keys is kept at all.

## Killing a client

Another thread's connection is marked, and notices at its next input or tick. It answers what it has taken before it closes, because a library sends again whatever had no reply. A client that is stuck gets 2 s.

## The number of keys

| Option | Why not |
|---|---|
| `DBSIZE` at each scrape | 12 million keys took 4.9 s, and each gateway's exporter would do it again. |
| Add up the entries of the runs | It is free, but counts a key once for each level that has it, and meters overwrite their keys all the time. The error has no bound that could be stated. |
| A gateway counts a sample of shards | It would need a user who may read every key, and its cost grows with the number of gateways. |
| Each write node counts its shards in turn, within an allowance | Chosen. Small clusters get an exact figure, and the allowance grows with the cluster. |

On two write nodes with 1,024 shards, the first `INFO all` counted a million keys exactly in 267 ms, and the next took 14 ms. The weakness is a burst. After 11 million more keys were loaded in about 15 s,
three requests over 24 s gave 6.3, 7.7 and 10.5 million, with ages of 37 to 59 s. Scaling old counts by the growth of the recounted shards would have hidden that lag, but one growing tag would then be multiplied by the number of shards.
