# The load generator

Area: tools. Kind: reference. State: as of 016d6a7b.

`tercet bench` drives meter traffic through any Redis Cluster store, checks every answer, and reports rates, latencies and
what the servers used. It exits with 1 if an answer was wrong, if the read-back could not finish, or if no request succeeded.
It overwrites and deletes keys named like `{m00001234}:reg:07`, and keeps counters of its own, such as `bench-count:{m00001234}`. So a run that writes first reads all
of its meters' keys, and the run is refused if any holds a value that no bench wrote. Don't run it while meters write to those keys.
The examples use the cluster of `make run`.

```sh
tercet bench --dir build/demo                                          # as fast as the cluster goes
tercet bench --dir build/demo --rate 100k --surge scattered --duration 10m --json > rollout.json
tercet bench --dir build/demo --ops set --connections 2000 --depth 1   # no pipelining
tercet bench --dir build/demo --ops get-absent --backup-share 1        # one kind of read, from backups
tercet bench --connect 127.0.0.1:6379 --through gateway --password-file password --mix history
```

With `--dir`, the load goes through the local cluster's first gateway, if it has one. `--through nodes` sends it straight to the nodes, which needs
`direct_clients`. A gateway lists no backups, so give `--through gateway` with `--connect` to have some reads sent after `READONLY`. The gateway then
chooses the backup, in the read-back too.

A run has three phases. The **preload** writes every key once. The **load** is measured, after any `--warmup`. The
**read-back** reads every key from its owner and from each listed backup. SIGINT ends the load early and still reads back.
`tercet bench --help` lists every flag.

## Data

There are `--meters` meters of 50 keys. A value is a function of the seed, the key and the version. It is random text in
which each piece is written twice, so LZ4 halves it, alone or in a block, and it shares nothing with other values.

| `--mix` | Values | Mean at rest |
|---|---|---|
| `state` | 32 to 512 bytes, log-uniform; one in 1,024 is 1 to 4 KiB. | 175 B |
| `history` | 27 keys of a meter hold state, and 23 hold blocks of 1 to 64 KiB. Blocks are 10% of the writes outside a surge (`--large-share`). | 15 KB |
| `large` | All 16 KiB. | 16 KiB |

## Traffic

The default is **the rollout mix**: ingest of messages that may come late or twice, while operators read and scan. Rates
of writes count keys, so an `MSET` of six keys is six writes.

| Part | Share |
|---|---|
| `SET ... IFNEWER` with the meter's clock | 60% of writes |
| `SET`; `MSET` of 4 to 8 keys; `DEL` | 28%; 10%; 2% |
| `GET` and `MGET`, hot and cold, 30% of them from backups | 4 requests for each 100 writes |
| `PREFIX` of one meter | 2 for each 1,000 writes |
| `RANGE` over ten neighbouring meters that are being written, so across shards | 25 for each million writes |

One `IFNEWER` message in 20 is up to a minute late (`--late-share`), and one in 100 repeats an earlier one (`--repeat-share`).
`--expire-after 24h` gives each `SET` a time to live, which must outlast the run.
Each meter's clock is off by up to a second (`--clock-skew`), and one in 1,000 is years ahead (`--ahead-share`). A message that
is rightly ignored counts as a write, and the report says how many there were.

Traffic falls evenly on the meters, and a write of a block overwrites a random one. With `--busy-share 0.9`, nine requests in ten go to
one tenth of the meters. With `--blocks-in-turn`, a meter overwrites its oldest block, as one that keeps a ring of days does.

For other traffic, `--ops` gives each operation a weight, which counts requests.

| Operation | Sends |
|---|---|
| `set`, `del`, `ifnewer` | `SET`, `DEL`, or `SET ... IFNEWER`, on any key. |
| `incr` | `INCR` of a meter's counter; a `SET` instead, if that counter has one in flight. |
| `mset`, `multi` | `--batch` keys of one meter, in `MSET` or in `MULTI`. Each key counts as a write. |
| `get`, `get-hot`, `get-absent` | `GET` of any key (so mostly a cold one), of a hot meter's key, or of a key never written. |
| `mget` | `MGET` of `--batch` keys of one meter. |
| `scan` | `PREFIX` of one meter; `MGET` of its keys with `--scan-with-mget` or `--peer`. |
| `range` | `RANGE` over ten neighbouring meters, one of them hot, which is a scan across shards. |

`--backup-share` (0.3) of the reads go to backups, after `READONLY`, or after `READONLY LOCAL` with `--local-reads`.

**Open loop.** `--rate` is writes a second, with reads on top; it is reads a second if there are no writes. Arrivals are
random, and latency counts from the time at which a request was due, however long it waited to be sent. Due requests leave
every `--tick` (0.5 ms), and that wait is part of their latency.

**Clients.** Each of the `--threads` (24) is a client that talks to every node. Writes of all kinds share their connections,
and reads and scans have others. Replies keep their order on a connection, so a slow request holds up those behind it.
`--sets-apart` gives `SET` and `MSET` connections of their own, and `--reads-among-writes` takes away those of the reads.

**Closed loop.** Without `--rate`, `--connections` x `--depth` requests are outstanding at all times.

**Surge.** `--surge scattered` or `contiguous` adds the same operations, with small values, until there are 3.3 times as many. They all fall on the
hot meters, 5% of all, which change every 5 s. By default the surge covers the middle half of the run. In a closed loop it
shifts the traffic without raising it.

## What is checked

Each key has one writer and at most one write in flight. A table of 16 bytes a key says what it may hold.

| Answer | Must be |
|---|---|
| A value | Byte for byte one that was written to that key, and current at some time between the request and the reply. Once a read has shown a write, no later read may show an older one. |
| No value | A delete that was current in that time. |
| A scan | Exactly the meter's keys, in order, each as above. |
| `DEL`'s count, `INCR`'s result, `IFNEWER`'s OK or nil | What the earlier writes imply. |
| A backup's answer | The same as an owner's, unless `--backup-staleness` allows it an age (2 s with `--local-reads`). A key written within that time may then show any earlier version. |

A refused write must never show. An uncertain one may show at any later time. With `--no-preload`, a key can't be checked
until the run has written it, and the report counts such reads. Atomicity across keys and the order of writes pipelined to
one key are left to [the history checker](../../tests/README.md#the-checker).

`--state FILE` saves the table. A later run with that file goes on from it without a preload, and takes its seed, mix,
meters and part from it. To check a restart:

```sh
tercet bench --dir build/demo --state keys.state
tercet local down --dir build/demo && tercet local up --dir build/demo
tercet bench --dir build/demo --state keys.state --verify-only --through nodes --expect-backups 2
```

## Errors

| Code | What the generator does | Latency |
|---|---|---|
| `MOVED` | Follows it, and refreshes the slot map. | From the due time. |
| `ASK` that names the same server | Repeats the request behind `ASKING`, and counts no error. | From the due time. |
| `UNCERTAIN`; `LOST`, a broken or silent connection; `BARRIER`, a barrier that failed | Writes the key's next version instead, or repeats a read. | From the due time. |
| `CLUSTERDOWN`, `TRYAGAIN`, `LOADING` | Repeats the request. | Late. |
| `OVERLOADED` and other refusals | Gives up. | Late. |
| `TIMEOUT` | The request could not be sent within `--timeout` (10 s). | Late. |
| `BACKLOG` | The request was never started: all the meter's keys had a write in flight, or a million requests were outstanding on one thread. | Late. |

"Late" is slower than any reply: if 2% of writes are refused, p99 is `late`, or `null` in JSON. A node that is silent for
100 ms makes the generator ask the others for the slot map, and it is abandoned once the map no longer lists it and it
leaves a `PING` unanswered for 250 ms. Each thread asks at most every 10 ms, or 50 µs for each range of the map, so a pause
can look 0.2 s longer with 4,096 ranges.

## The report

There is one line for each second, and then the totals. `--json` prints both, with histograms. Percentiles are rounded up
by at most 1.6%. Replies that come after the end count as latency, but not as rate.

| Figure | Meaning |
|---|---|
| Worst pause | The longest time for which one thread had a write due or refused in one slot, and saw none acknowledged there. |
| Server CPU, efficiency | User and system time of every server process, by role, with controllers and etcd. Needs `--dir` or `--pids`. |
| Disk | Bytes that those processes sent to storage, against acknowledged keys and values. It covers all copies together. |
| Memory | The peak of their resident memory, sampled every second. |
| Debt | From `tercet status`. Needs `--dir` or `--control`. |
| Generator | Its own CPU, and how far it fell behind its schedule. If that is more than a few milliseconds, add `--threads` or cores. |

## Several machines

Give each machine the same flags, its own `--part`, and one start time that leaves room for the preload. `--meters` and
`--rate` are for all parts together. Give `--pids` to only one part on each machine.

```sh
tercet bench --connect 10.0.0.11:6380 --password-file password --meters 40M --rate 600k \
  --part 2/8 --start-at 1800000000 --json > part-2.json
tercet bench --merge part-1.json,part-2.json,...
```

Each part talks to every write node, so in a large cluster few requests share a packet. With `--parts-by-slot` a part
takes the meters of one range of slots instead, as a gateway that serves that range would; it can't then do `range`, so the rollout mix scans ten meters singly instead.
[deploy/cluster.sh](scaling.md#running-on-a-list-of-hosts) starts the parts over ssh.

## Other commands

`benchmarks/scans_and_ingest.py --dir DIR` shows by how much sixteen scanning connections raise the p99 of writes, for six kinds of scan.

`benchmarks/commands.py --dir DIR` times single requests that the generator can't drive, on a small and a large data set:
conditional writes of cold keys, scans behind tombstones and across shards, `SCAN`, 16 MiB values and start-up.

## Other stores

`benchmarks/peer.sh` installs Valkey and Kvrocks from conda-forge with `micromamba`, starts pairs of a primary and a
replica, and prints the flags for the bench. A peer gets a plain `SET` for each `IFNEWER`, and an `MGET` for each meter of a scan.

```sh
flags=$(benchmarks/peer.sh up valkey /tmp/valkey 7000 4)
tercet bench $flags --connections 128 --depth 100
benchmarks/peer.sh down /tmp/valkey
```

| Store | `--peer` | After each pipeline | A write counts once it is |
|---|---|---|---|
| `valkey` | `valkey` | `WAITAOF 1 1 0` | Synced on both nodes. |
| `kvrocks` | `kvrocks` | `WAIT 1 0` | Synced on both nodes. Pipelining does not batch its syncs, so give it about 1,000 connections. |
| `kvrocks-async` | `async` | Nothing | In the primary's page cache. |

`--peer tercet-0.1` drives release 0.1 with the whole mix, and expects its `DEL` to forget a version.

With a barrier, one more connection to each primary sends a `SET` and a `WAIT` every 10 ms. Without that traffic a lone
Valkey client waits a second for each barrier.

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### Load generator

It overwrites keys named like `{m00001234}:reg:07`, and refuses to run if any holds a value that it did not write. Don't
run it while real meters use those names. `--state FILE` saves what each key must hold, so that a later run with
`--verify-only` can check a restart. On a large cluster, `--sample-share 0.1` limits both that search and the final
reads to a tenth of the meters.

```sh
tercet bench --dir demo                                  # as fast as the cluster goes
tercet bench --dir demo --rate 100k --surge scattered    # a fixed rate, with a surge
```

For a deployed cluster, give `--connect` with a gateway's address, and `--through gateway`. With `--rate`, latency
counts from the time at which a request was due, and a refused request counts as slower than any reply. To use several
machines, give each its own `--part` and the same `--start-at`, and add up their `--json` results with `--merge`.

The default traffic is the **rollout mix**, which `--ops` changes. Of its writes, 60% are `SET ... IFNEWER`, 28% `SET`,
10% keys of `MSET` and 2% `DEL`. It has 4 reads for every 100 writes, 2 scans of one meter for every 1,000, and 25 scans
across shards for every million. `--peer valkey` drives Valkey instead, with `SET` for `IFNEWER` and `MGET` for scans.

Each meter has 50 keys, whose values compress by half. `--mix` sets their sizes:

| `--mix` | Values | Mean size |
|---|---|---|
| `state`, the default | Mostly 32 to 512 bytes | 175 B |
| `history` | Nearly half of the keys hold 1 to 64 KiB | 15 KB |
| `large` | All 16 KiB | 16 KiB |

Blocks are overwritten at random, or oldest first with `--blocks-in-turn`. With `--ops set=95,append=5,blocks=0.1`, meters
append blocks under new keys with one of the `--lifetimes`, and read them. That needs the generator's clock within 2 s
of the cluster's. `--block-form binary` or `json` fills blocks with load profiles.
