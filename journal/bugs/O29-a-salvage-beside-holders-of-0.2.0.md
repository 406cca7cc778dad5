# O29. With holders on 0.2.0, no salvage frees a shard that lost a large value

**Still open.** No fix has been tried.

**Found by** a model that tried to break the fix of [R4](R4-one-lost-value-brought-old-values-back.md), which caused it.

**How it showed.** The write nodes had been upgraded and the holders not yet, and one large value was damaged
on both holders. Three times `salvage --accept-loss` said that the shard goes on, and all its other keys stayed refused.
Upgrading the holders cured it with every key, but nothing says so. 0.2.0 alone frees the shard by dropping the whole
run, which is worse.

**Cause.** The salvage lists the lost file with a size of 0, and a holder of 0.2.0 looks for it for ever.

**A way to fix it.** Have `salvage` and status name the holders that must be upgraded first, and exit with 1.

**Test.** `test_a_salvage_frees_a_shard_whose_holders_run_the_previous_release`, in `tests/known/test_upgrades.py`. It
is expected to fail.
It needs a build of 0.2.0 in `TERCET_PREVIOUS_RELEASE`, so CI skips it, and says why.
