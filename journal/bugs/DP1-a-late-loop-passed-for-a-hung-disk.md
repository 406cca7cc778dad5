# DP1: A late loop passed for a hung disk

Area: control. Kind: bug. State: fixed.

**Found by** `NearTheLimit.NoNodeIsRelievedWhenThreeOwnersAndABackupDieAtOnce`, when other changes shifted the simulator's choices. Release 0.6.0 has the same code.

**How it showed.** In an overload, a write node's loop was 2.5 s late. The leader said that its disk hung, and took all its shards, which gave the others yet more to do.

**Cause.** A probe of the disk counted as under way until the loop had taken its result. So the loop's lateness was added to the disk's wait.

**Fix.** The wait counts only beats that the loop has had, as that of real disk calls already did. A loop that has had a beat has also had the chance to take the result.

**Test.** The same, unchanged.

**Cost.** On a node whose loop is late too, a hung disk is named later.
