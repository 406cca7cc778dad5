# W5. A version was forgotten early, by the time that its deletion took

Area: time. Kind: bug. State: fixed.

**Found by** a model testing for wrong answers.

**How it showed.** With `keep_versions_for` at 3 s, a `DEL` waited 1 s for its syncs, and the version was gone 2.04 s after a reader last saw the key.

**Cause.** The deadline is part of the record, so it is fixed before the commit.

**Fix.** `VersionLife` adds twice `request_timeout`, after which a write is answered `-UNCERTAIN`, and a second for the error between two nodes' clocks.

**Test.** `Versions.ASlowCommitDoesNotShortenTheTime`. The tests that expected a version to be gone at exactly `keep_versions_for` now expect that 4 s later, with the same tolerances.

**Cost.** Versions last 4 s longer by default.

**Not chosen.** The owner could hold its shard's time back by each slow commit, with no margin. But a new owner would not know of it.

**What that left.** A deletion that was answered `-UNCERTAIN`, and commits later still, loses that excess.

**The second fix.** The owner's clock now [stands still while its log does not commit](../measured-time.md), and a new owner starts from the last stamp, so it need not know of the delay.
`MeasuredTime.ADeletionThatCommitsLongAfterItsAnswerIsKeptInFull` tests it.
