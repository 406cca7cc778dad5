# ST2 to ST7. What the fixes of time left, and what they cost

Area: time. Kind: bug. State: fixed in part.

**Found by** a model that tried the fixes of [PC1](PC1-a-step-back-deleted-keys-with-future-deadlines.md), [RC4](RC2-RC4-steps-back-that-raised-no-doubt.md) and QC2 on real processes. ST7 was its guess, which the simulator bore out.
**ST2, ST3 and ST6 are fixed. ST4, ST5 and ST7 are open,** and are refusals.

## ST3. One lock was given to every client

**How it showed.** After every clock went back ten minutes, three clients each got `OK` for `SET lock NX PXAT`, half a second before the deadline.

**Cause.** Two checks let through any deadline up to a second ahead, to allow for the difference between right clocks. The shard's logged time was ten minutes ahead, so the key expired as it was written.

**Fix.** That allowance now holds only while the other time is itself within a second. Otherwise every deadline that has not passed is refused. One that has passed is accepted, as ever, and writes no key.

**Test.** `DoubtedTime.GivesNoLockThatExpiresAsItIsWritten` failed without it at all three moments: at once, in the doubt, and after `confirm-time`. On real processes, 120 of 120 short locks are now refused.

## ST2. Over 15 machines, a step back still deleted keys

| How it showed | Cause | Fix |
|---|---|---|
| 17 of 30 clocks went back, and up to 39 of 100 deadlines deleted their keys | The owner asked 14 machines, most of which had been spared | It asks all that are up |
| All of 60 went back, and up to 62 of 150 keys were gone after 5 s | A deadline over 4 s ahead was not checked, and a round of polls took longer | The span is a whole round of polls, and 3 s |

To ask all only once a witness has stepped would miss a rack that was spared. To poll faster after a step would change the clock itself, and would still rest on a sample.

**Cost.** Nothing changes up to 15 machines. The span is 8 s with 30 machines, 54 s with 100, and 8 minutes with 300. An absolute deadline within it waits for half of the machines, and each write node that gets one opens links to all. That was not timed. Relative expiries ask nothing more.

**Tests.** Both of `DoubtedTimeOfForty.*` failed without it. On real processes no key was lost in three runs of the first case and one of the second.

## ST6. An ordinary `confirm-time` blamed the disks

It took a save that was under way for one that lacked room. It now says so only after 3 s. `MissedConfirmation.BlamesNoDiskWhileItIsBeingSaved` failed without that.

## What is open

In each case the node sees just what it would see if going on lost a key. So no fix was built.

| Id | How it shows | What looks the same | Expected failure |
|---|---|---|---|
| ST4 | Two of five clocks are wrong, and two right machines go down. Locks and `TTL` are refused until they return. Status offers `confirm-time`, which would take the wrong clocks. | The clocks step one by one, and those of the two that are down have followed. To count their last votes lets new deadlines pass early, as in RC4. `AMinorityOfClocks.LosesNoKeyIfTheMachinesThatAreDownHaveJoinedIt` holds that case. | `test_a_minority_of_wrong_clocks_stops_no_lock_while_right_machines_are_down` |
| ST5 | An owner can't reach most machines that are listed as up. A past or near absolute deadline is refused, though all clocks are right. | Those machines and the client have stepped back. `DoubtedTime.AStepBackOfMachinesThatAreOutOfReachDeletesNoKey` holds that case. | `test_an_owner_that_reaches_few_machines_takes_a_near_deadline` |
| ST7 | A node with `node/time-void` is down during the `confirm-time` that cures it, and returns only after a stop of all. That stop then needs another `confirm-time`. The test plants the file. | The node heard of a time that has run through that confirmation too. To ignore it would be [NL3](NL2-NL3-a-missed-confirmation-was-undone.md) again. This is from reasoning alone. | `test_a_void_time_that_was_cured_leaves_no_stop_to_an_operator` |

ST4 is the cost of RC4's fix, and breaks the manual's word that a minority of wrong clocks does nothing. ST5 is the cost of PC1's. Both older bugs lost keys, so those fixes stay.
