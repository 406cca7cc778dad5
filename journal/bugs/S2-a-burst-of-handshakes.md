# S2. A burst of TLS handshakes got a healthy node found down

Area: security. Kind: bug. State: fixed.

**Found by** a model testing what one client can do to a node.

**How it showed.** 3,000 clients began a handshake together. Each cost about 2 ms, another client's `PING` waited 6 s, and the node was found down.

**Cause.** Handshakes ran on the loop that sends heartbeats, 512 to a turn.

**Fix.** An accepted connection is a stranger until its session or link calls `Stream::Trust`. `StrangerTurns` reads all strangers' input within 4 ms of each turn, one read at a time, and by turns of their hosts. It counts
time, so it covers any key size, HTTP, the peers' handshake and commands before `AUTH` alike.

**Tests.** `Strangers.ShareAFewMillisecondsOfATurnAndTheTrustedDoNotWaitForThem` and `Strangers.ACrowdFromOneHostDoesNotKeepOutAnother`. On real processes all 6,000 handshakes were answered, and the `PING` waited 0.04 s.
`Streams.SeveralLongMessagesArriveInOneTurn` now trusts its stream first, as a link does.

**Cost.** Two more system calls for each read of a stranger. On a loop with long turns, a crowd's handshakes take longer than before.

**Not chosen.** Handshakes on workers would need the `SSL` object handed between threads, and would do nothing about the other work that strangers can cause. Serving the newest first would let in a peer's
new link too, but one flooding connection is always the newest.
