# H20. An idle shard with a long manifest logged it again for ever

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the deep levels.

**How it showed** in 0.2.0. One shard had nine runs, each with 1,000 meters whose clocks were far ahead. With no client,
the write nodes wrote 66 MiB in 10 s. About 3,300 files in a shard would do the same.

**Cause.** A log with no writes was trimmed when it passed 128 KiB. The trim is an install of the whole manifest, which stays in the log, was itself longer than that, and so called for the next.

**Fix.** The last install does not count. Logging edits in place of whole manifests would also have done, at the price of a new format.

**Test.** `IdleShard.WithALongManifestLogsNothing`.

**Cost.** None.
