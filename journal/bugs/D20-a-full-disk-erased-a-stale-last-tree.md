# D20. A disk that was full for 5 s erased the second zone's only tree, if its holder was catching up

Area: storage. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of [D13](D13-a-short-fault-erased-a-second-zone.md).

**How it showed.** The only holder of the second zone returned after 15 s, and was copying what merges had made meanwhile. Another program kept its disk full for 5 s, and it deleted every deep file.
When the first zone was then lost, so were 12,000 of 12,000 keys that had long been in both.

**Cause.** D13 mended the steward's release. But a holder with no room for the present tree also gives up its last one by itself, which it did after 2 s if two holders were whole, in whatever zones.

**Fix.** It does so after 2 s only if the other holders are whole and span two zones. Otherwise it waits for the same minute as the controller does (`kOutgrownAfter`).

**Not chosen.** Going by the map's `keeps_last_copies`. A disk can lack room for a second tree without counting as full, and would then never catch up.

**Test.** `LastCopyInASecondZone.GivesWayToTheNextTreeOnlyAfterAMinuteWithoutRoom`. The tester's case passes on real processes.

**Cost.** Such a holder, on a disk that can't take two trees, begins to catch up a minute later.

**What was left,** and is fixed in 0.4.0. The minute still ended in a deletion. And the holder was told how many were whole, not which, and nobody had read their copies. It now [asks the steward](../last-copies.md).
The test above became `LastCopyInASecondZone.NeverGivesWayToTheNextTree`, and `LastCopyInAThirdZone.*` has the case in which the tree may go.
