# R39. A roll call asked members that the owner had replaced

Area: scans. Kind: bug. State: fixed.

**Found by** a model reading the project's records.

**How it showed.** In a test of the log: an owner that stays activates an epoch with two new members, and no controller records it. Every confirmation for a scan across shards then fails.

**Cause.** The roll call took its members from the map, which still had the epoch before.

**Fix.** It takes them from the epochs that the node really leads, and looks again whenever the node joins or leaves one.

**Test.** `EpochChange.ARollCallReachesMembersThatNoControllerHasRecorded`.

**Cost.** None that is known; not measured.
