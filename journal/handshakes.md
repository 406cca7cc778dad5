# TLS handshakes after a node's stall

Area: security. Kind: decision. State: current.

**The problem.** With TLS and 2,400 links to each node, a stall of 2 s filled the node's one core for 10 to 40 s. Gateways closed every link to it and dialled again, and gave up each dial after a second. So the node shook hands with callers who had gone.

The runs below had three gateways of four threads, 200 logins and 1,200 writes a second. The machine had 32 cores and a load of 40 to 110 from other work, so they show only large differences.
Its OpenSSL configuration chooses P-384 for the key exchange, and a handshake cost the node 4 to 10 ms, of which that was three quarters. We leave that choice to the operator.

| Changes | Errors | Longest wait |
|---|---|---|
| None, as the tester found it, in three runs | 0, 338, 421 | 6 s or more |
| Two threads for handshakes, first come first served, and callers that have hung up are dropped | 439 | 10.1 s |
| Also newest first, and eight dials of a node at a time, each counted for 250 ms | 343 | 10.2 s |
| Also, idle links are kept while their node is down; three runs | 0, 0, 0 | 1.2, 3.6, 1.5 s |
| Also, four dials, counted for as long as links keep opening; two runs | 0, 0 | 0.8, 3.1 s |

The two waits above 3 s came at a load of about 100. Six other runs, five of them of partial designs, could not open their links within the script's 110 s, at a load of 100 to 170. So newest first was not measured by itself.

**What gained most** was not to need the handshakes: nine links in ten have no request under way, and now outlast the stall. The threads only keep the loop free for heartbeats and open links.

**A wrong guess.** Dropping callers that have hung up looked like enough. But in an overload the oldest caller that is left is always about to give up, so serving in order wastes nearly everything.
And each failed dial cost three more handshakes: a detour, a probe and a new direct link.

**Not built.** Resuming sessions saves only the signature, unless it gives up forward secrecy. Random pauses between dials do nothing for a write that is waiting for its link.

**What is left.** After a restart, or a stall of over 10 s, every link needs a handshake. At 100 to 250 a second on one core, 2,400 links take longer than the deadline, as the third row shows.

**Seen to fail.** `GatewayService.AnIdleLinkOutlastsAStallOfItsNode` fails if no link is kept, and `Tls.CallersThatGaveUpDuringAStallCostNoHandshake` if no caller is dropped.

## A second try, by a model that did not write it

**What held.** For 30 s, 11,000 callers of a gateway and a node broke off at each step of TLS 1.2 and 1.3, by a close or a reset, in the middle of a record, or after sending 7 bytes at a time. The node was restarted three times meanwhile.
No process crashed or kept descriptors, and all 895 honest clients got right answers. Reading found no race, and no thread sanitizer was run.

**What was open (PR6).** After a node's restart on one core, 1,676 writes of 2,400 links got `-CLUSTERDOWN`; see the next section. After a stall of 2 s none failed, but the longest wait was 5.4 s in one run and 1.3 s in another, at a load of about 120.
The cure is fewer links: one for all of a thread's logins. That changes the protocol, and was not built.

## Dials that were given up for waiting (PR6, and the failed dials of RM1)

**The problem.** After the power cut of [fleet run 3](fleet-of-0.6.0.md), the leader blamed 71 of 113 nodes for their addresses. We made the same on one machine: 99 nodes with TLS and 256 shards on six cores, and the controller with etcd on a seventh, all killed and started at once.
The leader blamed 68. Its messages from the fleet were not kept, so that the cause was the same there is an inference.

**The cause.** Each node dials about 86 others. A dial was given up after a second, counted from its start, whether it had waited for the network, in our own queue of handshakes or in the other end's. It was made again 20 ms later, at the back of both queues.
Once a queue is a second long, nearly every handshake is paid for and thrown away, and the queue never shrinks.

**The rule** is in `DialClock`: a dial is given up only if a new one might do better. The stream says what it waits for.

| It waits for | Then |
|---|---|
| Our own queue | The time counts for nothing: not toward giving up, suspicion or an address's misses. |
| The other process, whose machine has acknowledged all that we sent | After the usual second, calls fail and the node is suspected, as before. But the dial goes on for 10 s, and the address check waits for its end. A neighbour that was never linked is not accused meanwhile. |
| Anything else, or there is no TLS | As before. |

| Restart of all | Dials | Given up | Nodes blamed | Links found broken; nodes found down or cut off | All shards serve |
|---|---|---|---|---|---|
| Before, two runs | 160,862 and 90,728 | 155,319 and 83,918 | 33 and 68 | 2,479; 290 and 3,348; 279 | Not in 45 s; the first run did not look |
| Dials are kept, four runs | 9,435 to 11,275 | 0 to 57 | 0 | 1,778 to 2,728; 55 to 105 | Healthy after 35 s in one, and not serving after 45 s in another |
| Also, no accusation before the first link | 6,482 | 0 | 0 | 0; 0 | After 11.5 s |

Other work shared those cores, so the times are hints.

**A wrong guess** was that this would cure PR6 too. With it alone 2,340 writes failed, against 1,469 before. The restarted node had opened 10,000 to 14,000 links in 20 to 30 s, where at most 2,400 were needed.
The rest were scouts. While requests wait, a gateway also asks the nodes of its `--cluster` for the slot table, on a new link, every two seconds. That limit was for each login, so 12 threads sent up to 600 scouts a second to the one seed, which had just restarted.
The limit is now for each thread. The node then opened 961 links in 20 s, no write failed, and none waited after the first 5 s. We did not try that change without the first.

**Not built.** A cheaper key exchange: on this machine X25519 takes a twentieth of the time of P-384, but that is the operator's choice, and it would only move the cliff. Calling off one of two dials that cross would save up to half of the handshakes after a restart of all.

**What it costs.** If a path passes small packets and loses large ones, a gateway with TLS takes its detour after 3 s, and not 1; see the next section. If a frozen machine vanishes after it has taken a dial, that dial waits out its 10 s. A port that accepts and never answers is blamed after about 35 s, and not 6.

**What is left.** A link still costs a node about 2 ms, so one core opens about 5,000 within the deadline.

**Seen to fail.** With the earlier program, the first two tests of `tests/ops/test_handshakes.py` fail.

## Kept dials, tried by a model that did not write them

Real processes ran with TLS under `tercet probe`, the earlier program and the new one side by side on a busy machine. Every history passed `tercet check`. The figures are the longest pause of writes.

| Fault | Before dials were kept | With them | After the two fixes below |
|---|---|---|---|
| An owner is frozen, three runs | 0.69 to 0.71 s | 0.68 to 0.76 s | 0.68 s, in one run |
| Killed, three runs | 0.09 to 0.12 s | 0.10 to 0.12 s | 0.08 s, in one run |
| Cut off, two runs | 0.67 and 0.72 s | 0.64 and 0.66 s | |
| Frozen, cut off, mended, and another is killed | 0.71 s | 0.61 s | |
| Frozen with the leading controller | 2.5 s | 2.5 s | |
| Its packets of over 600 bytes to the gateway are lost | 2.1 s, no errors | **11.1 s, with `-CLUSTERDOWN`** | 4.1 s, no errors |
| Two owners restart, and such packets between them are lost | Healthy after 30 s | **Three of eight shards not fully copied, and no cause in status** | Healthy after 30 s |

A path that loses large packets acknowledges the caller's first message and never brings the certificate, so it looks just like a swamped node.

**The detour came after the deadline,** since both were 10 s. A gateway now gives up a late dial after three times its patience: 3 s, then 6, 9 and 10. Any other dial of that node that opens starts the count again, since it proves the path. A swamped node may so be dialled again, but the waits grow.

**Nodes that had never met never accused each other,** since each dial that was given up was followed by another that waited. That grace now lasts 10 s in all.

**Seen to fail.** The last two tests of `tests/ops/test_handshakes.py` each fail without their fix.

## PR6 is still open on a busy machine

The test with 2,400 links failed in a full run of all tests, at a load of 90, with 350 errors. We made the same with three busy loops on the node's one core: 114 writes failed.
The node's threads for handshakes got 40% of the core, and opened 160 links a second, so they needed 15 s against a deadline of 10. They ran for 6.2 s in all, or 2.6 ms a link, and waited for the core for 15.6 s. So little is wasted any more: the work itself is too much.

The cure is still fewer links, which changes the protocol. Or the leader could give a restarted node its shards back only as gateways have linked to it. Neither was built.
That test is an expected failure again, with the same load and limit. Beside it, an ordinary one counts the links that the node opens, and so guards the rule for scouts on any machine.
