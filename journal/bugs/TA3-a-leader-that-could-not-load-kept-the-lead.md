# TA3: A leader that could not load the state kept the lead

Area: control. Kind: bug. State: fixed.

**Found by** a tester (a model) who tried to break a fix, on real processes. No release had it in this form.

**How it showed.** A controller behind a wrong MTU won an election. Nothing failed over for the minute that the test lasted.

**Cause.** The claim and its keepalives are small, and the first read of the state is large. The fix of [OUT6](OUT6-a-leader-that-could-not-write-kept-the-lead.md) timed only writes.

**Fix.** The time since the election counts as a stall until the state is loaded.

**Test.** `Leadership.SoDoesOneThatIsElectedAndCannotReadEtcd`.
