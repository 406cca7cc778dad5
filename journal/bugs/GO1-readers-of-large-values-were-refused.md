# GO1. A healthy cluster refused readers of large values, and their neighbours

Area: gateway. Kind: bug. State: fixed.

**Found by** a model that read the gateway's bounds before its release, and then tried them on real processes with default settings.

| Load, for 6 s | Got `-OVERLOADED` before | After |
|---|---|---|
| 64 clients, each with pipelines of 100 `GET`s of 1 MB, reading as fast as they can | 29 of 16,800 | 0 of 25,900 |
| The same, with 20 ms for each reply | 2,861 of 12,800 | 0 of 19,200 |
| Four bystanders beside those, with lone `GET`s of 50 kB | 5 of 600 | 0 of 1,568 |
| 32 such clients that read only after 6 s | 1,907 of 3,200 | 0 |
| 300 clients with one `GET` of 16 MB each, read after 6 s | 216 of 300 | 0 |

Each is one run on a busy machine.

**Cause.** A client could hold 32 MiB of replies and 32 MiB of output, and a thread has 256 MiB, so four clients filled it. Each client's next reply was still fetched, found no room, and was replaced by the error.
A node's own lack of memory for a reply also went straight to the client, since it did not count as a refusal that the gateway waits out.

**Fix.** A client may hold an eighth of the memory that is still free, its output included. So any number of greedy clients leave some, and a modest one always gets its share. Past its share, a client gets one
reply at a time, and only once it has taken the last. A reply that does not fit is waited for until the deadline, at the gateway or at a node. One that could never fit is refused at once.

**Not chosen.** Keeping half of the memory for each client's next reply. Two clients that read nothing would then have ended all pipelining on their thread.

**What is left.** A request that finds no memory is still refused at once, since waiting with half of it read could deadlock.

## It passed its `--memory`

With huge requests and replies both held, a gateway grew by 658 MiB under `--memory=512MiB`. We also tried 400 clients that each asked for 1 to 16 MB, read nothing and left. These are single runs, and each row adds to the one above.

| Change | Held, MiB | Coming and going |
|---|---|---|
| None | 658 | 850 |
| The part of a reply that has been sent counts until its buffer is free | 619 | 709 |
| No memory is made ready for copies of a long message. A stream's default is an owner's three copies, and a gateway makes none | 491 | 557 |
| 64 MiB and a sixteenth are left for the heap's free pages and rounding | 399 | 451 |

Our guess had been the first of these, which was the smallest in the test. The last takes at most half of what lies beyond 32 MiB for each thread, so the largest values fit as before, and a gateway that small has less slack. By default, requests and replies now have 928 MiB each.

**Tests.** `test_a_gateway_keeps_to_its_memory_with_the_largest_requests_and_replies`, `GatewayCrowd.*` and `GatewayWaits.ANodesLackOfMemoryForAReplyIsAPause`.
The first fails on release 0.4.0, which grows by 685 MiB. The last fails when a node's lack of memory is no refusal to wait out. `GatewayCrowd.*` was not run without the fix.
