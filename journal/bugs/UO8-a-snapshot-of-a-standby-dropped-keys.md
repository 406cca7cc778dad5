# UO8: A snapshot of a standby dropped keys

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

**How it showed.** A standby served 200 keys, and its snapshot gave 100.

**Cause.** The snapshot was dated by the clocks, and readers leave out what has expired by that date. A standby's own time stands still.

**Fix.** The backup reads each shard's log up to the snapshot anyway. If every shard is a standby's, the snapshot gets the least of their logged times. Its id still goes by the clocks. A second of a standby's archive still goes by its name.

**Test.** `SnapshotOfAStandby.HasTheKeysThatItStillServes`.
