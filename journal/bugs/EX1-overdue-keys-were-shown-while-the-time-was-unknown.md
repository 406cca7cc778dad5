# Overdue keys were shown, and could be revived, while the time was unknown

Area: time. Kind: bug. State: fixed.

**Found by** the sweep, in about one seed of 400, before any release. **Fixed.**

**How it showed.** In seed 783 all six machines lost power, and few were up together afterwards. A scan showed values 17 and 22 s after their deadlines.
In a script of the same state, `PERSIST` also made such a key permanent.

**Cause.** After a cold start the time needs most machines' clocks, but a shard needs only its log. An owner waited a second for the time, and then took
every deadline for one in the future. Split clocks did the same, since it went by the earliest. Status said nothing, and `tercet confirm-time` claimed success.

**Fix.** `ClusterClock::UnsureUpTo` is the latest time on any clock that the node hears. A read or a condition that meets a deadline up to there is refused.
Status shows `time-in-doubt`, and `tercet confirm-time` lets the machines that are up decide. The checker is unchanged.

The simpler cure was to refuse every key that has a deadline. That would hide rows with years to live just after a disaster, for up to a week if etcd has forgotten the lost machines.

**Tests.** `UnknownTime.*`. The failing seeds ran differently after other changes, so they could not be replayed with the fix. Seeds 1 to 2,000 passed,
and so did 500 of 25 s with only power cuts, kills, pauses, isolation, blank nodes and wrong clocks.

**The rest.** If most machines were down and every clock that was heard was behind, overdue keys were still shown. A model that went through the open bugs listed it.
Fewer than half of the clocks may be wrong, so the latest that is heard is a bound only if half are heard. Otherwise every key with a deadline is now refused, which is the cost that the first fix had avoided.
`DoubtedTime.AMinorityOfSlowClocksThatStartsAloneShowsNoOverdueKey` shows it.
