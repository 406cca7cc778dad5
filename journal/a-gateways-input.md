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

**What is left (OU6).** A connection may always read and run one command of up to 16 KiB, so 8,000 that send 16,000 bytes each took 229 MiB. TLS was not measured again.

**Seen to fail.** Before the change, the tests with 4,000 connections saw 146 MiB for writes and 212 for reads.
