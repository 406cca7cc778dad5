# H2. An orderly stop and one lost disk needed `--accept-loss`

Area: log. Kind: bug. State: fixed in part.

**Found by** a model testing for outages in the log.

**How it showed.** The runbook's three machines were stopped in turn, and one returned with an empty disk. Six of 16 shards stayed blocked after a plain salvage.

**Cause.** The first stop shrinks each log to two members. Their witness is the merge node, so the lost machine could hold two of three parties.

**Fix.** When the other machine answers without vouching, one machine is enough once the leader has heard every node; see [O13](O13-two-members-waived-in-turn.md). The survivor stopped in order,
so it [knows that its log is whole](D7-a-blanked-last-write.md), and no operator is needed. The leader replaces a stuck proposal when it can assure more than it did.

**Test.** `ThreeMachines.ServeAfterAnOrderlyStopAndTheLossOfOnesDisk`.

**Cost.** The shards wait until every listed node has reported.

**Not chosen.** Keeping the leaving member as the witness needs a field in each placement that 0.2.0 would drop, and so a new version.

## What is left, and why

Parties are counted by machine. Take members A and B, and a witness W on another machine of A's zone. If that zone is destroyed and never answers again, the shard needs `--accept-loss`, though B has every write. The same holds for three members of which
two share a zone. If the zone's nodes return on empty disks, a log of two members goes on by itself.

Today A and W may go on without B, under any leader. To let B go on without them would give two sets that fence the epoch and have no party in common. B goes on with new members, etcd goes back, B and those members are cut off, and A and W return:
they see just what they would if B had died, and fork the shard. That is [O13](O13-two-members-waived-in-turn.md). So only one of the two sets can be free of the leader's memory.

| Choice | It would | Why not |
|---|---|---|
| Count by zone, so that both sets need the leader's assurance | Outlast the destruction of either zone, while the leader lives | The death of the one machine B, under a new leader, would need `--accept-loss`, where today it needs nobody. One machine dies far more often than a zone. Owners of 0.2.0 would also go on counting by machine. |
| Let B go on only by a plain salvage | Keep the rule for A and W | It is the fork above, behind a command that says it loses nothing. |
| Put the witness in a third zone | Outlast any zone | Two zones have no third. Where each role lies in three, a log has a member in each, and needs no witness. |

**An attempt.** [A patch](../patches/one-side-goes-on.patch) lets B go on alone under a leader whose memory is unbroken, and keeps the rule for A and W. The expected failure then passes. The patch's own test then shows the fork above: a write that B had acknowledged
was gone once A and W went on under an older etcd. Without the patch that test passes.

Status counts such shards as `zone_exposed`, and with three zones there are none.
`test_a_plain_salvage_frees_a_log_of_two_that_lost_the_zone_of_a_member_and_the_witness`, in `tests/known`, is expected to fail.
