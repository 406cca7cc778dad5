# PC1. Just after the clocks stepped back, a future deadline deleted its key

Area: time. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** Every clock went back ten minutes. For over 2 s, each `PEXPIREAT` of five minutes ahead got 1 and deleted its key: 41 to 49 of 100.

**Cause.** A step back became a doubt only once the shown time had followed it, after two polls.

**Fix.** A write that names a deadline which has passed, or is under 4 s ahead, waits until other machines have answered a question that left after it arrived (`shard/write/step_back_check`).
It is refused if most wall clocks are over 2 s behind the cluster's time, and have not reached that deadline. It goes on as soon as that is ruled out, so one silent machine delays nothing.
A deadline that is further ahead outlasts the two polls. All machines that are up decide.

| Other way | Why it lost |
|---|---|
| Go by the owner's own wall clock and its last polls | Our first fix, now gone. An owner whose clock had not stepped saw nothing, and one whose clock alone had stepped refused past deadlines for up to 10 s. |
| Wait for the next poll | A program that deletes keys by past deadlines would get one reply a second. |
| Ask the one witness of relative expiries | It may be among the clocks that were spared. |

**Cost.** Such a write takes one more round trip, which a pipeline shares, and holds back only its own connection and slot. Its replies are as before. If most machines that are listed as up don't answer, it gets `-CLUSTERDOWN` after `request_timeout`. None of this was timed.

What a later tester found, in large clusters too, is in [ST2 to ST7](ST2-ST7-what-the-fixes-of-time-left.md).

**Tests.** `DoubtedTime.ADeadlineNamedJustAfter*` and `DoubtedTime.AStepBackThatSparesTheOwner*` fail if `Judge` passes every write. `DoubtedTime.APastDeadline*` bound the cost.
