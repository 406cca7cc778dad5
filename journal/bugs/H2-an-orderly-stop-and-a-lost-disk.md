# H2. An orderly stop and one lost disk needed `--accept-loss`

**Found by** a model testing for outages in the log.

**How it showed.** The runbook's three machines were stopped in turn, and one returned with an empty disk. Six of 16 shards stayed blocked after a plain salvage.

**Cause.** The first stop shrinks each log to two members. Their witness is the merge node, so the lost machine could hold two of three parties.

**Fix.** When the other machine answers without vouching, one machine is enough once the leader has heard every node; see [O13](O13-two-members-waived-in-turn.md). The survivor stopped in order,
so it [knows that its log is whole](D7-a-blanked-last-write.md), and no operator is needed. The leader replaces a stuck proposal when it can assure more than it did.

**Test.** `ThreeMachines.ServeAfterAnOrderlyStopAndTheLossOfOnesDisk`.

**Cost.** The shards wait until every listed node has reported.

**Not chosen.** Keeping the leaving member as the witness needs a field in each placement that 0.2.0 would drop, and so a new version.

**What is left.** Parties are counted by machine, and not by zone. A log of two members whose witness shares a zone with one of them still needs `--accept-loss` if that zone is destroyed.
