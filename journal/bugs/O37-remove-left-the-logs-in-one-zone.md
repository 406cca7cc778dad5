# O37. `remove` let the logs' last member in a second zone go

Area: control. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of O32.

**How it showed.** The second zone had a write node and a backup, and the backup was cut from the controller or from the other zone's write nodes. `remove` of that write node exited with 0, and all logs were in one zone. Losing that zone took 550 to 610 of 1,000 keys.

**Cause.** The check of a removal counts every node that is alive, but a log takes only a member that reports and that its owner reaches. O32's guard covered files alone.

**Fix.** A draining member stays in a log while no other member of a second zone can be found, so `remove` waits.

**Test.** `SecondZoneOfTwoMembers.OneIsNotRemovedWhileTheOtherIsOutOfTouch`. **Cost.** Such a removal lasts until the link is mended.
