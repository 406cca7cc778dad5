# L2. A second zone's only backup never got its shards back if its disk was nearly full

Area: storage. Kind: bug. State: fixed.

**Found by** a model that tested [when a last copy may go](../last-copies.md), in the simulator.

**How it showed.** The only holder of the second zone used 90% of its room for files, and status named no trouble. It was down for a minute. After its return it stayed out of the placement for good,
so every new file was in one zone although `least_zones` was 2. Status counted the shard under `single_zone`, and gave no cause.

**Cause.** A backup takes a shard only up to 80% of its room. That also applied to a shard which it had held until its outage, and whose files it had to keep.

**Fix.** With `least_zones=2`, a backup that keeps a shard's unreleased copy returns if no other of a second zone has space (`Staffing::BringInDistantBackup`).

**Cost.** If what it missed does not fit, it becomes full, and hand-offs wait for it, as they would have without the outage. Status then says so, and what can be done.

**Test.** `LastCopyInASecondZone.ReturnsToItsPlaceOnADiskThatIsNearlyFull`.
