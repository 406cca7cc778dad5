# JC10. A node of 0.4.0 took a time from before a stop

Area: time. Kind: bug. State: fixed.

**Found by** a model acting as tester, in a record of a half-upgraded cluster. **Fixed.** Our fix of HW12 caused it.

**How it showed.** After a stop of 20 s, with one machine still away, keys were served 14 s past their deadline. Neither release does that alone.

**Cause.** Every start now resumes from the saved time, and refuses the keys that may have expired since. A node of 0.4.0 copies that time, and serves those keys.

**Fix.** The question says whether its asker doubts such a time. One that does not is given none, and goes by the wall clocks, as it would among its own release.
We did not go by the cluster's version, since the nodes of a large cluster need to copy that time from the few that count all clocks. It costs nothing.

**Test.** `OneClockOfThree.ANodeOfTheLastRelease...`.

**Seen to fail** at a999a71e in a build in which every asker gets the time.
