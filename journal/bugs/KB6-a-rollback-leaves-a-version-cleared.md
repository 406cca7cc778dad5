# KB6: A rollback leaves a cleared version cleared

Area: tools. Kind: bug. State: fixed.

**Found by** a model that listed the known bugs of release 0.6.0.

**How it shows.** The mistake was a plain `SET`. After the rollback, a late message of version 5 replaced a value of version 10.

**Cause.** The rollback wrote only values and expiries, so that no version could fall.

**Fix.** A key ends with the higher of its version before the mistake and its present one. That holds too if the mistake changed only the version, or if the key was deleted before. A version that the shard's logged times would have forgotten by now does not come back. It needs no new right.

**What it costs.** A deleted key that gets its version back remembers it for a whole `keep_versions_for` again.

**Test.** Six more cases of `test_it_undoes_the_period_and_no_later_write`, and `test_a_version_that_was_forgotten_before_the_mistake_does_not_come_back`.
