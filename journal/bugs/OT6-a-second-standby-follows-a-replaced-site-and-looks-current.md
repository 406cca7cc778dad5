# OT6: A second standby follows a replaced site, and looks current

Area: archive. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** Two standbys followed one archive, and the sites were switched to the first. 70 s later the second still gave old values, under `Healthy` and a lag of 1 s.

**Cause.** A demoted site goes on archiving empty seconds, and `Tail::Read` lists fences only during a promotion.

**A fix, not yet tried.** Let a follower look for fences once its source is demoted, and stop advancing its time.

**Test.** `test_a_second_standby_tells_that_its_source_was_replaced` in `tests/known/test_second_sites.py`.
