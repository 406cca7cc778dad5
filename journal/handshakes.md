# TLS handshakes after a node's stall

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

**Seen to fail.** Only the tester's script, on the rows above. `GatewayService.AnIdleLinkOutlastsAStallOfItsNode` and `Tls.CallersThatGaveUpDuringAStallCostNoHandshake` were not run without their fixes.
