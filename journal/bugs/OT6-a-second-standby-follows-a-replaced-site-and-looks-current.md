# OT6: A second standby follows a replaced site, and looks current

Area: archive. Kind: bug. State: fixed.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it showed.** Two standbys followed one archive, and the sites were switched to the first. 70 s later the second still gave old values, under `Healthy` and a lag of 1 s.

**Cause.** A demoted site goes on archiving empty seconds, and `Tail::Read` lists fences only during a promotion.

**Fix.** Once its source is demoted, a follower looks for fences. If another standby's binds, it applies the last writes and no empty second, and says why. So the lag grows, and status names it. That costs three more requests for each read of a demoted site's archive.

**Test.** `Promotion.OfAnotherStandbyMakesThisOneFallBehind*`.
