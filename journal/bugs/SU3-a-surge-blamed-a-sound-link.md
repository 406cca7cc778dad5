# SU3. A surge got a sound link named as slow

Area: control. Kind: bug. State: fixed.

**Found by** a model acting as tester, with 200 connections that pipelined `INCR` over loopback.

**How it showed.** "merge-2 loses duties: its network link is slow (a round trip takes 110 ms, against 402 us for its peers)". There was no fault.

**Cause.** A node reports the median round trip to five peers, and a ping waits for the loop that answers it. With all write nodes busy, a node that had three of them among its five stood out against one that had two.

**Fix.** The leader knows how late each role's loops run. It blames no link for a round trip of up to eight times the usual lateness of the busiest role that has several nodes.

**Not chosen.** Having each answer carry its sender's lateness. That changes a message, and says nothing of a ping that is not back in time.

**Cost.** During a surge, a link that is slow by less than that goes unnamed.

**Test.** `LopsidedWard.NoLinkIsNamedWhenEveryWriteNodeIsBusy`. It fails when lateness explains no round trip.
