# A gateway takes a pipeline in runs

Area: gateway. Kind: decision. State: current.

## The problem

At 750,000 writes a second of the rollout mix, the gateway took 1.70 µs of a write's 6.25. The goal was 0.8.
An earlier profile had called it flat. It was, because each command passed through thirty small functions, and each of
them asked again what only the connection can change. A trace of system calls showed the other half: two of three calls
were for the mix's few reads.

## Runs

The first command of an input takes the whole way. If it leaves at once with no lane, it has proved the login, the
quarantine, the bars and the routes. `Dispatcher::DispatchRun` then takes the commands like it in one loop, and checks
only their words: the name, the arity, the rights and the slot. Limits are checked for 128 requests at once, and their
texts are copied in one piece. Whatever is odd ends the run, and takes the whole way.

Replies come back likewise. One client's frames are found first and their requests prefetched. Small replies lie in
chunks with no count of references, and all that are due go to the stream in one call. A link hands its buffer to its
stream, and does not copy it. Nodes read a frame's command with the same `ShortCommand`.

| Option | Outcome |
|---|---|
| Let the compiler flatten the old path | The package's profile-guided build had done that, and cost 1.70 |
| **Runs that follow a command which took the whole way** | Chosen. No rule about a connection is written twice |
| Copy texts with non-temporal stores, since they are read only after a fault ([patch](patches/texts-past-the-caches.patch)) | No gain in two local pairs: user time was 50% of the gateway's with and without |
| Keep the input's buffer, and copy no text | Reasoned at 3%. The kernel would copy into cold memory, and a slow request would pin 256 KiB uncharged. Not built |
| Requests of 64 bytes in place of 112 | Reasoned at 3%, for a side allocation of each odd one. Not built |
| A frame for a run of `OK`s | Each reply carries its shard's position, which backup reads need, and its 32 bytes cost the kernel 5 ns. Not built |

[The rounds](gateway-rounds.md#fewer-rounds) changed with this. The two were not timed apart, but runs cut user time and
rounds the kernel's.

## Figures

Plain builds at a fixed 750,000 writes a second, with three owners, 256 shards and every answer checked. On an idle machine
the two took turns, with 6 s measured in each run. The first run of each was under `perf`.

| Idle machine | Before | Runs, and one round a beat |
|---|---|---|
| Gateway, µs a write | 2.24, 1.75, 1.92 | 1.62, 1.37, 1.43 |
| Of the first run: user, kernel | 0.83, 1.41 | 0.58, 1.04 |
| Write p99, ms | 24.6, 20.5, 25.6 | 24.8, 24.3, 25.1 |
| `GET` p99, ms | 16, 15, 17 | 20, 17, 18 |

A second benchmark, with the later changes to rounds, is void: its machine waited for its host for up to 285 core-seconds
in a run. So those have only local trials, on a busy machine of another kind.

| Local trials | Before | After all changes |
|---|---|---|
| Gateway, µs a write | 1.44, 1.43 at 750,000 a second | 0.88 to 1.07 in four runs at 594,000, on two threads |
| The same, for each µs of the write nodes | 0.47, 0.46 | 0.30 to 0.33 |
| Gateway, µs for a hot `GET`, 48 connections of depth 100, one run | 1.21 | 0.81 |
| The mix's `GET`: p50; p99, ms | 8; 16 to 18 | 14 to 17; 27 to 36 |

The last row includes the nodes' own wait with unhurried reads, which came at the same time.
Stalls keep a gateway on all four threads, and it then gains less. At a load of 100 and 396,000 writes a second, one run
each took 1.60 µs before and 1.30 after, with every key read back. **The goal of 0.8 is missed.**

## What is left

These are shares of a local profile of 0.9 µs a write. The limits are reasoned.

| Work | Measured, ns | Limit | What sets it |
|---|---|---|---|
| The kernel's copies and pages, for 260 bytes in and 290 out | 90 | 90 | The bytes |
| The rest of the kernel: packets, and waking their readers | 350 | 250 | A receive for each client and round, a send for each client and commit |
| Parsing, slots, routes and frames | 150 | 90 | One pass over the command |
| Two copies of each text | 50 | 25 | One copy |
| Replies | 70 | 30 | One cache line for each request |
| Each input's first command, sessions' steps, backup reads and scans | 190 | 80 | Memory that is cold after each system call |

On the idle machine the kernel had 64%, and waking the generator's threads alone 14%. So what remains there is mostly the
number of clients' packets, and each further halving of that costs milliseconds.

## A crowd

With 6,000 connections that each wait for one request, runs gain nothing, and the ratio to Valkey was not timed again.
In a local profile the one send of each request was 44% of the gateway, its receive 8% and the wait 4%. The look at a
local writer's socket was 13%, and all user code 27%. The nodes added half of the gateway's cost. So a gateway that did
nothing but those three calls would, with the nodes, cost as much as today's gateway alone. [That](gateway-crowds.md) is more
than Valkey.
Entering the kernel is 3%, so `io_uring` was not tried. A crowd's writers no longer join rounds, which cost each write
four calls of `epoll_ctl`, or about 1%.

## A second try, by a model that did not write it

It found no fault. These held:

| Trial | Result |
|---|---|
| 41,000 random commands in long pipelines, with four users' rights, `versioned-only`, `AUTH`, `MULTI`, bad arities and keys at the limit | Every reply and count of calls as without runs |
| 15 clients that check each reply, through five failovers and five reloads, with and without TLS | 5.4 million replies in order, and 48 moves between threads |
| 20 to 800 clients that never read, with `--memory` 64 MiB | Peaks of 66 to 102 MiB, and 67 to 112 before |
| The new gateway before nodes of 0.5.0 and a mixed cluster, at 60,000 writes a second | No error, and no wrong answer |
| 500 seeds with gateways, and the tests of stock libraries and of innocence | No failure of runs. One seed found [an older bug](every-start-asks.md) |
| Closed loops with windows of 1 to 1,000, alone and beside a stream | As fast as before, within a busy machine's noise. Four sliding reads beside a stream fell from 490 to 320 a second, with the second round |

One run of 100 reads at a time beside a stream took 4 ms for each batch, and three later ones under 1 ms. We did not find why.
