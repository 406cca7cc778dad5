# TA4: A node that returned to a new leader was trusted

Area: security. Kind: bug. State: fixed.

**Found by** a tester (a model) who tried to break a fix, on real processes. No release had it in this form.

**How it showed.** A frozen node missed a change of users, and woke while the lead changed. A removed user then read 76 of 300 keys.

**Cause.** The node carried a plain mark that it was vetted. Only the last leader knew that the mark was void.

**Fix.** The mark names the hash of the users that most nodes had, and counts only while they still have them.

**Test.** `SkippedNode.OneThatReturnsToANewLeaderIsHeldToo`.
