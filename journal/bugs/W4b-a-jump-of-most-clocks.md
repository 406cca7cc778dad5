# W4b. A short jump of most clocks brought deleted keys back

Area: time. Kind: bug. State: fixed.

**Found by** a model testing for wrong answers.

**How it showed.** Four clocks of six were 8 days ahead for 6 s, and one `GETVERSION` was sent. With every clock right again, writes of version 50
brought back ten keys that were deleted with version 100.

**Cause.** The cluster's clock followed a jump of any size after two polls, and the read had the owner log that time.

**Fix.** The steady time of [W4a](W4a-a-minority-of-clocks-decided.md), which also lists the options that lost.

**Tests.** `Versions.AJumpOfEveryClockAndBackEndsNoDeadlineEarly`, `AJumpThatLastsIsFollowedOnceTheOlderDeadlinesHavePassed` and
`NodesThatRestartDuringAJumpTakeTheTimeFromOneThatRuns`. `TimeFollowsMostClocksForwardAndNeverFalls` asserted the bug. Its other half, that logged time never falls,
is now `TheLoggedTimeNeverFalls`, which gets the time ahead through a stop, as does `ANewOwnerLearnsTheTimeFromTheManifest`.

**Cost.** A key that is deleted during a jump ahead keeps its version longer by the size of the jump.
