# A gateway's memory under a large pool

Area: gateway. Kind: decision. State: current.

**The problem.** In a container of 128 MiB, 1,000 connections each pipelined 100 values of 1 KB, and the gateway took about 200 MiB. Each socket gave up to 256 KiB before the budget was asked.

| Peak of anonymous memory in MiB, with `--memory` at 64 MiB; one run each | 1,000 connections | 4,000 |
|---|---|---|
| Before, as the tester found it | 198 to 209 | |
| A read takes a sixteenth of the free budget, and at least 4 KiB | 101 | 202 |
| Also, a client that now sends little gives up its 16 KiB chunk for requests | 94 | 160 |

So a busy connection costs 22 KiB, where it cost about 150. With TLS it costs 62 KiB (1,000 and 3,000 connections), since OpenSSL reads whole records.
The limit stands in the stream, and not in the session, since a connection's first read comes before it has a session.

**Not built.** Reading nothing while the budget is spent would starve clients with one small command, and hide hang-ups. Charging each connection to the budget would end pipelining in a small gateway with a large idle pool.

**Seen to fail.** With 0.5.0, `test_it_keeps_to_its_memory_while_a_large_pool_pipelines` saw 256 MiB.

## A second try, by a model that did not write it

4,000 busy connections still took 160 MiB, and up to 325 when they read. A heap profile showed where: each kept a list of all the fences (8 KiB, 30 MiB in all), its chunk for replies between calls (up to 28 MiB), and the heap held 20 to 55 MiB of freed pages, which grow with what pipelines use.

So the list now has only the fences that matter, a large pool keeps no buffers between calls, and each connection takes 8 KiB out of the room for pipelines. The three were not measured apart.

| Peak in MiB, and thousands of reply lines in 8 s; 4,000 connections, `--memory` 64 MiB | `GET` of 1 KB | `SET` of 1 KB | `SET` of 10 bytes |
|---|---|---|---|
| Before | 167; 3,420 | 166; 764 | 108; 6,355 |
| Connections may take three quarters of the room, and unparsed input counts against the rest | 68; 1,468 | 62; 260 | 64; 624 |
| They shrink only reads and the room for replies | 136; 1,577 | 134; 731 | 112; 5,327 |
| They shrink the room for parsed requests too (a later run, beside 163; 1,358, 180; 870 and 130; 4,263 before) | 81; 991 | 88; 291 | 79; 2,187 |

Each is one run, at a load of 50 to 80 on 32 cores. In the second row, 4 KiB of input for each connection filled the room by itself, and all pipelining ended.
We chose the last, but with half of the room left. 1.6 million writes of 1 KB then took 15.2 s and 96 MiB, against 14.7 s and 163 MiB. Small writes may be slower than before in so large a pool; that was not measured again.

**What held.** Beside that pool, and beside an idle one, redis-py's pipelines of 20,000 commands and an `MSET` of 10,000 keys did not hang. Beside the busy one, a value of 2 MB gets `-OVERLOADED`, before and after.

**What was left (OU6).** A connection may always read and run one command of up to 16 KiB, so 8,000 that send 16,000 bytes each took 229 MiB. TLS was not measured again.

**Seen to fail.** Before the change, the tests with 4,000 connections saw 146 MiB for writes and 212 for reads.

## Small commands take turns

A command of up to 16 KiB is never refused for want of memory, so each connection could hold one beside the budget. Now, while a thread has no room, a client with nothing under way waits for one of a fixed number of turns (`Overdraft`).
Its input stays in its socket, and the session is paused as for any other reason, so the quarantine sees its hang-up. Commands below 2 KiB need no turn. A client that stops in the middle of a command loses its turn within a second, and keeps its memory.

That alone gained little. Heap profiles showed the rest. Each row has the changes above it, and `--memory` is 64 MiB. The figures are peaks in MiB, of one to four runs on a busy machine.

| | 8,000 clients, `SET` of 16,000 bytes | 8,000, `MULTI` of 15 KB | 3,000 with TLS, 16,000 bytes | 3,000 with TLS, pipelines of 1 KB |
|---|---|---|---|---|
| Before | 150, 185 | 162, 172 | 144, 165 | 178, 185 |
| Turns; TLS gives up whole records, so that OpenSSL keeps no buffer and the input is counted | 139 | 180 | 137 | 172 |
| Input that must wait pins no shared block; reads of 2 KiB once the budget is spent; a first read has at most 16 KiB | 128 to 160 | 126 to 132 | 140 | 161 to 180 |
| Freed pages go back to the kernel while the budget is spent | 122 to 129 | 113 to 120 | 129 to 135 | 145 to 151 |
| Half as many turns, and reads of 2 KiB whenever a client waits for one | 115 to 126 | 113 | 124 | 144 |

The test in `tests/ops/gateway/test_large_pools.py` has the first load, with other timing. It saw 208 to 253 MiB before, and 74 to 85 after. Replies of 16,000 bytes to 8,000 clients that read them took only 54 MiB, so nothing was changed for replies.

**What it costs.** The first load took 1.7 to 2.3 s, and 1.1 to 1.4 before. Clients that stop in a command, or whose shard is down, delay others' commands of 2 to 16 KiB while the budget is spent. A gateway with room does nothing new.

**What is left (OU6).** A connection itself takes 6 KiB, and TLS 19 more. A busy one also holds a read: 2 KiB, or a whole record of up to 16 with TLS. A client that stops in a command, or does not read, can hold 16 KiB for each. Nothing limited the number of connections by memory.

**Not built.** Leaving a TLS record in its socket would hide from the quarantine that a call has begun, and a write that its client had given up could then run late. Refusing connections would end pools that fit while they are idle.

## A limit on connections (OU6), and a second try by a model that did not write the turns

**The rule.** Connections may take as much again as `--memory`, at 8 KiB each, or 40 if the port has TLS. The door gives any more Redis's own `-ERR max number of clients reached`, which libraries know, and the log names the flag.
Connections that have said nothing yet may be an eighth more, so that `/health` still answers. All threads now share that count; before, each had the whole allowance.

So a pool that fitted only while it was idle is now refused, as the last paragraph feared. We chose that over the kernel's killing the gateway with all its clients. The default of 2 GiB allows more than the fixed ceiling of 32,768, so only a small `--memory` meets the rule: 64 MiB allows about 8,000, or 1,600 with TLS.

**Test.** The expected failure asked for 6,000 connections with TLS in 128 MiB, which OpenSSL's state alone rules out. `test_a_pool_of_6000_with_tls_is_cut_to_what_fits_in_twice_the_memory` has the same pool and bound, demands the refusal, and also sends 16,000 bytes on each connection that is served.

**The turns held.** 4,000 clients sent transactions of 12 to 14 KB with an `INCR` through 64 MiB, while two of three owners and the controller were frozen, the gateway was reloaded, and an owner was killed. Forty more gave up after 150 ms and wrote again on new connections.
Clients waited for a turn 3,500 times. All 53,546 transactions ran once, the slowest in 7.2 s, and no abandoned write ran late.

**A second reader** found the limit up to two fifths below that rule. It was taken from what `--memory` leaves after the heap's slack, which is nothing only with the test's two threads: with one, 64 MiB served 1,228 connections and not 1,638. It now comes from the flag itself, and the test has both cases.
