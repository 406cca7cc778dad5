# BH1. A busy heir was made to start its takeover again

Area: log. Kind: bug. State: fixed.

**Found by** a model that ran the simulator's tests under many seed shifts. No answer was wrong.

**How it showed.** `BusyHeir.ReplaysThoughItsTurnsAreLong` failed under about one shift in a hundred. Eight seconds after the owner's death, the heir had replayed 16 to 19 of 400 records.

**Cause.** The heir's loop stood still for 200 to 500 ms at a time, and a change of epoch takes many turns. Sealing, or going from opened to serving, took it over 2 s.
The leader took that for a stall, and proposed the same owner again, who had to start anew.

**Fix.** While the new owner reports on the change, the 2 s begin only after 64 of its turns, or after 8 s if that is less. A turn is the second longest stall that it reports, so one freeze earns nothing.

**Test.** `Shard.AnOwnerWithLongTurnsGetsLongerForAChangeButNotForEver`.

**Cost.** A change that is really stuck on a busy node is tried again up to 8 s later. One whose member dies, or whose owner must move, is replaced at once as before.

**What is left** is the heir's speed. Of the three shifts that failed, one now passes. In the other two the first epoch serves, after 3.7 and 5.8 s, and 391 and 273 records are replayed in time. So the test still fails on such draws.
The heir replays about 1 MiB in each of its turns, so even a good draw takes 5.5 of the test's 8 s, and a start that is 3 s late fails. Under shift 1 the epoch was active after 0.2 s, presumably between two long turns, and the heir replayed from 0.7 s on.
Under shift 145 each step waited for long turns: the epoch opened at 0.9 s, was active at 2.6 s, fetched a tail at 3.3 s, and replayed from 5.8 s on, at the usual pace. No step was repeated by a new proposal. We did not find what fills the last 2.5 s.

**Seen to fail** at a999a71e in a build in which long turns earn no time.
