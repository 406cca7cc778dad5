# R31. Pipelined scans each waited their own 6 s

Area: scans. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. While some shards had no owner, a client pipelined five scans across shards and a `GET` of a
sound slot. The scans failed after 6, 12, 18, 24 and 30 s, and the `GET` was answered after 30 s.

**Cause.** Each such scan is a barrier in its pipeline. The next is not even parsed until it ends, and so starts a deadline of its own.

**Fix.** A connection remembers that a scan got `-CLUSTERDOWN`, and gives that error at once to those that waited behind it (`resp/connection/scan_outages.h`). It keeps
three kinds apart, by whether they need all owners, another owner or only this node, so a `DBSIZE` behind a failed `RANGE` is still answered. It forgets
when the client has caught up, or after 500 ms, so a client that tries again gets a real try.

A model testing the clients found that scans of two kinds still took 6 s each, as did `SCAN`s on a backup, which first wait 500 ms for its own copy. Each wait outlasted what was known of the other kind. Now the time
that a scan spends in failing does not count against those 500 ms.

**Tests.** `Scans.ThoseThatWaitedBehindAFailedOneDoNotWaitAgain` and `Ordering.ScansOfTwoKindsThatWaitTogetherMeetAnOutageOnceForEachKind`. All three cases pass on real processes.

**Cost.** A scan that had waited may be refused though the outage ended while the scans before it were failing. Scans that get `-OVERLOADED` still take their turns, since the next may be a small one.

**Considered and dropped.** Failing fast for the whole node after one scan had given up. That would also refuse clients that had not waited at all, and under a steady
stream of scans it needs a second rule to find out that the outage is over.

**A hole in the fix.** An owner that was up, but whose other members were frozen, gave most scans `-OVERLOADED`, so each waited its own 6 s again: 50 s for a pipeline of twelve. A survey's reads and the call that asked for them had
the same timeout. The caller's ran out first, and a node that is in touch and silent is taken to be slow. The call now waits a quarter longer, so the owner's own error arrives.
Eight such scans then took 6 s together on real processes. `Scans.AnOwnerThatNoMemberConfirmsIsAnOutageAndNoOverload` failed before this.

**Again through a gateway.** It sends a connection's scans one at a time, and gave each a deadline of its own, so eight took 96 s to be refused. Now a scan's `-CLUSTERDOWN` bars the scans across shards that were sent behind it,
as a write's refusal bars later writes. `GatewayWaits.PipelinedScansMeetAnOutageOnce` and `tests/faults/test_pipelined_scans.py` test it.
