# A gateway's memory under a large pool

**The problem.** In a container of 128 MiB, 1,000 connections each pipelined 100 values of 1 KB, and the gateway took about 200 MiB. Each socket gave up to 256 KiB before the budget was asked.

| Peak of anonymous memory in MiB, with `--memory` at 64 MiB; one run each | 1,000 connections | 4,000 |
|---|---|---|
| Before, as the tester found it | 198 to 209 | |
| A read takes a sixteenth of the free budget, and at least 4 KiB | 101 | 202 |
| Also, a client that now sends little gives up its 16 KiB chunk for requests | 94 | 160 |

So a busy connection costs 22 KiB, where it cost about 150. With TLS it costs 62 KiB (1,000 and 3,000 connections), since OpenSSL reads whole records.
The limit stands in the stream, and not in the session, since a connection's first read comes before it has a session.

**Not built.** Reading nothing while the budget is spent would starve clients with one small command, and hide hang-ups. Charging each connection to the budget would end pipelining in a small gateway with a large idle pool.
So connections are outside `--memory`, and 4,000 busy ones still don't fit in 128 MiB.

**Seen to fail.** With 0.5.0, `test_it_keeps_to_its_memory_while_a_large_pool_pipelines` saw 256 MiB.
