# CRQ1. A second loss forgets a crash

Area: gateway. Kind: bug. State: open.

**Found by** a tester (a model) who read the fix of [QR5](QR5-a-second-loss-forgets-the-first.md).

**How it showed.** A gateway is killed behind a pipeline of `INCR`s. Their repeat is refused, goes on with reads for 12 s, and
is cut off. The third attempt counts again. With 2 s of reads it is refused.

**Cause.** The marks die with the process, so a crash raises no fence for writes. All writes are refused for ten seconds
instead, and nothing begins those anew.

**A fix that is left to try.** A connection that the crash has refused a pipeline of, and that is lost too, fences all slots for
its sender. That refuses all of the sender's writes, and not only equal ones, so the promises and the checker's excuses must
follow. We had no time to try it against the tests of innocent clients.

**Test.** `test_a_long_repeat_that_is_lost_after_a_crash_does_not_run_the_third_time`, which is expected to fail.
