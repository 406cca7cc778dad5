# O36. A copy whose nodes ran 0.2.0 still reached the original

Area: control. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of O23.

**How it showed.** An upgrade was rehearsed on a cold copy, controllers first. The copy's nodes learned the original's addresses, and two or three of the original's 16 shards then needed `--accept-loss`.

**Cause.** A leader publishes a node's address once it, or a node that reports to it, has heard that node. A node of 0.2.0 lists as heard every neighbour that it does not yet suspect, even one with no address.

**Fix.** Such a node's word locates others only if it came with a map from an earlier leader, and so had real addresses.

**Test.** `StoredAddress.*` sends a leader the reports of both releases, and one of its cases fails without the fix. The tester's case on real processes passes.

**Cost.** One field of a report.
