# GM2. The paced scans of closed connections still ran

Area: scans. Kind: bug. State: fixed.

**Found by** a model acting as tester, as a lead: an export gave up after earlier clients of its user had left. **Fixed.**

**How it showed.** A user with a rate of 100 kB a second pipelined 100 scans of 10 kB through a gateway, and closed the connection. That user's next scan waited 9.5 s. The export itself was not run again.

**Cause.** A node drops the waiting scans of a client that has gone, but a gateway's clients share a link, and nothing told the node that one had left.

**Fix.** The gateway tells each node that has scans of such a client, which then fails those that wait for the rate. The next scan waited 0.3 to 0.7 s.
The news is a flag on a frame that nodes of 0.4.0 know already. They ignore the flag, and run the scans as before.

**What still costs.** Scans that had begun are paid for. A client that closes with nothing unread looks like one that has closed only its sending side, until a reply meets a reset. So up to four more of its scans may run at each node.

**Tests.** `PacedScans.ThoseOfAClientThatHasLeft*` failed when the gateway told nothing. `PacedScans.AClientThatTakesThePlace*` failed when the node kept the news for the next client of that number.
`PacedScans.ThoseOfAClientThatStays*` shows that no other client loses a scan.
