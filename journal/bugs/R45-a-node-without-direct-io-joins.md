# R45. A node without direct I/O joined, and then stopped

Area: log. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. A write node whose folder was on ramfs joined, stopped at its first log write, and stayed in
status as down.

**Cause.** The first direct open was that of a log segment. A merge node may run for long before it needs one.

**Fix.** A node of any role makes one direct write before it listens, and does not start if that fails for any cause but a lack of room.

**Test.** `OneOfEachRole.ANodeWithoutDirectWritesDoesNotStart`.

**Cost.** One write at each start. XFS has still not been tried.
