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

**What is open (PR6).** After a node's restart on one core, 1,676 writes of 2,400 links got `-CLUSTERDOWN`; `tests/known/test_sidecars.py` shows it. After a stall of 2 s none failed, but the longest wait was 5.4 s in one run and 1.3 s in another, at a load of about 120.
The cure is fewer links: one for all of a thread's logins. That changes the protocol, and was not built.
