# SW9: a lagging shard left the archive with no second to read

Area: archive. Kind: bug. State: fixed.

**Found by** a sweep of seeds: `Random/ArchiveSeeds.*/1` with shift 202, at a999a71e. **Fixed.**

**How it showed.** Status named a latest second, and an export said that the archive has no time that can be read.

**Cause.** A second can be read only if every shard has it, but the sweeper judged each shard's bases alone. One shard's archive ended 33 s before another's, and `--keep-for` was 10 s. So the other's oldest base began 8 s after the first had ended.
Any shard that is down or unshipped for longer than `--keep-for` does this, and so the archive failed just when a restore might be needed.

**Fix.** A sweep first reads the catalog, as a reader does. Each shard keeps its base for the last second that all have, and every later base.

**Cost.** Each sweep reads the bases twice, and the log's tables of contents back to the shard that lags most. While a shard lags, the others' bases and files pile up, as the log already did. Purged rows stay in the archive for that long too.

**What is left.** Status hears of progress a moment late. When a long lag ends, a sweep in that moment may expire the second that status still names, though a later one can then be read.

**Test.** `ArchiveLag.*` stops all members of one shard's log for 25 s. Without the call of `KeepSecond` it fails with the same words. It also checks that the second expires afterwards.
