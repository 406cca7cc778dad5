# M3. A second salvage silenced the alarm for writes that the first had lost

Area: log. Kind: bug. State: fixed.

**Found by** a model reading the rule for [an absent member](../absent-member.md), and then shown in the simulator. No release had it.

**How it showed.** A shard went on without its owner, on disks that had all gone back. After another power cut it went on by itself again. The owner then returned with a commit that the shard lacked,
and set it aside with only a warning. `TercetWritesLost` did not fire.

**Cause.** A checkpoint said where the last salvage had cut the log. The second cut lay far beyond the owner's commit.

**Fix.** A checkpoint lists the last eight cuts, and a node compares its commit with the first that came after it.

**Test.** `AbsentMember.RaisesTheAlarmAfterAnotherPowerCutToo`.

**Cost.** About 40 bytes in each install record for each salvage that the shard has had, up to eight.
