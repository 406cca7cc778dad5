# CRQ2. A stop did not say that its quarantine had ended

Area: gateway. Kind: bug. State: fixed.

**Found by** `test_a_crash_that_has_been_fenced_counts_at_no_later_start`, which failed now and then on busy machines.

**How it showed.** A gateway with a new folder fenced a crash, and was stopped 25 ms after those ten seconds. The next start fenced
the same crash again, and so refused writes needlessly.

**Cause,** by reading. A gateway's last word to the nodes says whether its quarantine is over. It judged that by the time of its
thread's last tick, which can be 50 ms old. Nodes take no correction after a last word.

**Fix.** It reads the clock first.

**Test.** That test, which meets the gap only by chance. No test fails every time without the fix.
