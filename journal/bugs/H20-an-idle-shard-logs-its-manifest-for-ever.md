# H20. An idle shard with a long manifest logs it again for ever

**Still open.** No fix has been tried.

**Found by** a model testing the deep levels.

**How it showed** in 0.2.0. One shard had nine runs, each with 1,000 meters whose clocks were far ahead. With no client,
the write nodes wrote 66 MiB in 10 s. About 3,300 files in a shard should do the same.

**Cause.** A log with no writes is trimmed when it passes 128 KiB (`src/roles/write/owned_shard.cc`). The trim is an
install of the whole manifest, which is itself longer than that, and so calls for the next.

**A way to fix it.** Leave the last install out of that count, or log edits in place of whole manifests.

**Test.** `test_an_idle_shard_with_a_long_manifest_writes_nothing`, in `tests/known/test_upkeep.py`. It is expected to
fail.
