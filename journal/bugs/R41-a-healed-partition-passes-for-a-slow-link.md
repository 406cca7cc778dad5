# R41. A healed partition passed for a slow link

Area: control. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. A write node was cut off for 6 s. Once healed, it was named `slow-link` for 27 s, and had
its share back only then. After a freeze of 6 s it had its share within a second. The records also tell of a sound write
node that was named `trailing-log` after another's one-way partition.

**Cause.** Lost pings count as 500 ms (`src/node/self_probe.cc`), and fill the first reports after the return. The node had
not been examined while it was down, so one such report looked like a delay that had lasted, and cut everything. An owner
that was cut off also reports its members as trailing, since it has had no acknowledgement from them.

**Fix.** For 3 s after a node is back, the examiner takes its reports to be about the outage (`Examiner::InOutage`). It leaves
out the delay of its link, what it says of its members, and what owners say of it. Late pings by two witnesses still count, and
so does everything if the node was already named, or [has just been down before](R29-a-flapping-link-kept-a-clean-record.md).
The rule is in the controller, so it covers nodes of 0.2.0 too.

**Rejected.** Not counting lost pings at the node. A flooded link breaks as well, and would then pass for a prompt one.

**Test.** `LinkOutage.ThatHasHealedCostsNobodyAShare`, `OfAnOwnerIsNotBlamedOnItsMembers` and
`DoesNotHideThatTheLinkIsStillSlow`.

**Cost.** A link that is really slow when its node returns is named up to 3 s later. A node that loses most of its links but
not all is never found down, so it is still named `slow-link`, and comes back by steps.
