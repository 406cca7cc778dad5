# Reads in stages

Area: speed. Kind: decision. State: current.

## The problem

A hot `GET` cost 2.2 to 2.6 µs over all roles, where a prototype with the same sockets took 0.65. With five reads for each write, Tercet was behind Valkey for each core.
The profile was flat. Each `GET` had a job, a query, a callback, a lane and a vector of one row. With thousands in flight, each of those had left the processor's cache by its next step.

## Method

Two write nodes, two backups and a merge node held 2 million keys on seven cores of a **busy** virtual machine. `tercet bench` checked every answer, and found none wrong.
Figures are µs of all servers' CPU for each request, from single runs of 3 to 8 s, with the old and the new build one after the other.
The same build varied by up to a third, so a smaller difference shows nothing.

## The steps

**A `GET` has no job, and no callback.** It is 40 bytes in its connection's ring, and a ticket in its shard's query. Keys and replies share one buffer for each connection.
The new build also had the single echo for all shards' confirmations, whose part we did not separate.

| 64 shards | Hot | Absent | Deep | Hot, on backups | Five reads for each write |
|---|---|---|---|---|---|
| Before | 2.63 | 2.60 | 5.24 | 3.03 | 4.50 |
| After | 1.60 | 1.77 | 3.51 | 2.11 | 3.00 |

The rules of order were not written a second time. When a slot meets a write, a failure, a large value or answers out of order, its `GET`s are given jobs, and the lanes take over.

**Keys take each step together.** A query's keys prefetch their cells, then their entries, then their rows in the cache. Before, each key was hashed twice, and the hits were sorted and searched again.
Values are copied before any reference to their buffer is taken, because an atomic increment waits for all earlier stores. This step has no figure of its own.

**Groups span shards.** With 1,024 shards on two owners a query held one or two keys, so each `GET` paid for a whole query and its misses did not overlap. `get_stage` now seeks 32 keys at once, whatever their shards.
A value goes from the memtable or the row cache straight into the connection's buffer, and only the ticket waits for the confirmation. In these runs nearly all keys were in memtables.

| | Hot, 64 shards | Five reads for each write, 64 | Hot, 1,024 shards | Absent, 1,024 |
|---|---|---|---|---|
| Before | 0.87 | 1.84 | 3.69 | 3.68 |
| After | 0.93 | 1.63 | 1.54 | 5.55 |

A key that memory lacks is now sought twice. The profile puts that at about a tenth of an absent `GET`. The figures for absent keys with 1,024 shards settle nothing, probably because they depend on how many shards have handed over.
Two more pairs gave 2.4 and 2.6 before, against 3.5 and 0.9 after. With hand-offs after 2 s, they gave 9.0 and 9.8 against 7.3 and 6.0. Hot keys gained in every pair: the further two gave 2.0 and 2.6 against 0.79 and 0.75.
With the confirmation left out on purpose, three tests of `Owner.*` failed, and none of 100 seeds did. [Seeds now notice](deposed-owners-in-the-sweep.md).

**Rows without values are cached.** A survey of all read commands showed that `EXISTS`, `STRLEN`, `TTL`, `TYPE` and `GETVERSION` cost four times a `GET` of the same key, because they asked a holder every time.
With rows that lack only the value, `EXISTS` went from 3.6 to 1.1 µs, `STRLEN` from 3.6 to 2.0, and `TTL` from 4.6 to 1.9.
The answer to an `IFNEWER`'s lookup is still not cached, since a holder may leave that row empty.

## Against Valkey

`benchmarks/compare.py --cases five-reads --scale 0.1 --seconds 8` ran once for each store, on seven cores. The new build also has the rebuilt write path.

| Thousand writes for each core-second, each with its five reads | Before | After | Valkey |
|---|---|---|---|
| | 50.9 | 81.6 | 74.1 |

That is 1.1 times Valkey, up from 0.7, and the goal of 2 is missed. The kernel is now over a third of a hot `GET` on its owner.

## Other commands

These are from `redis-benchmark` on one node of each role, with 64 shards and all data in the deep levels, before the last two steps. Values have 100 bytes unless stated.

| Command | µs |
|---|---|
| `GET` with a tag; without; with a key of 1 kB | 0.9; 1.1; 4.0 |
| `GET` of 2 kB; 10 kB; 100 kB | 2.1; 26; 156 |
| `GETRANGE` | 2.5 |
| `MGET` of 6 keys; of 50 | 6.2; 25 |
| `PREFIX` of 50 rows; with `REV`; `NOVALUES`; `WITHVERSIONS`; `REV LIMIT 1` | 60; 58; 35; 51; 12 |
| `SCAN` of 100 keys | 83 |
| `RANGE` of 50 rows with tags; without; with keys of 1 kB | 190; 1,680; 4,120 |

Two gaps remain. A `RANGE` over keys without tags must search every shard twice, once to narrow the range and once to read it. Values over 4 KiB pass the row cache by.

## Reads in the rollout mix

Four write nodes, four backups and two merge nodes ran these in turn, in a closed loop.

| Mix | µs for each write |
|---|---|
| Only writes that need no lookup | 2.8 |
| With `DEL` and late or repeated `IFNEWER`s | 4.0; 3.8 |
| With reads and meter scans too, all on owners | 5.4; 4.9 |
| The whole mix | 5.5; 5.7 |

So lookups and reads, which are a tenth of the requests, make about half of the cost. Their own functions were under a tenth of an owner's profile, and the kernel was 40%.
We infer that the cost is packets and wake-ups: at this thin rate each read has its own packets to and from its client, and shares those to its partner and holder with few others.

We tried sending all queries at a beat of 2 ms ([patch](patches/reads-at-a-beat.patch)). One after the other, the runs differed by less than their noise. Two clusters side by side on overloaded cores showed a saving of 2 to 7%.
It adds up to 2 ms to a read, and was not kept. It deserves a run on a quiet machine.

## Not built

- **A flat path to the holders.** It would need a second copy of the read queue's rules for epochs, deadlines and retries. It matters with many shards, where an absent key costs three times a hot one.
- **Confirming first, and reading afterwards.** Rows would not wait and grow cold, but a deep read would take two round trips.
- **Scans that a holder encodes for the client.** The profile promises about a fifth, and only for meters with no row in the top.
- **The stage on backups.** After `READONLY` a backup learns the position to read at only with the confirmation, so it can give nothing early.
