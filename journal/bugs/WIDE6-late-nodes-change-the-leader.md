# WIDE6: Late nodes change the leader

Area: control. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** With 45 of 60 nodes stalling for about a second and no broken link, the leader stepped down once or twice in each run. On 250 machines it did so four times in 96 s.

**Cause.** `Election::Outbid` compares the leader's reports of the last 1.2 s with a follower's answers, which may be seconds old, and has no margin.

**A fix, not yet tried.** Count only nodes that a follower has heard for some seconds while the leader did not.

**Test.** `test_late_nodes_do_not_change_the_leader` in `tests/known/test_wide.py`.
