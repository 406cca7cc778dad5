# Leads on the archive

Area: archive. Kind: check. State: of its time.

Models that tested release 0.4.0 and its fixes left these guesses. This page says what became of each.

| Lead | Outcome |
|---|---|
| Two backups both begin a chain, and the abandoned one has the last base | Real, and fixed with [BK1](bugs/BK1-the-archive-stood-still-under-healthy.md). `ArchiveHistory.AChainThatGoesOn*` reads the chain and fails over on it |
| BK1 is a race, and needs no restart | `ArchiveSeeds` exports the second that status calls the latest, up to eight times in each seed, and checks every key. Twelve seeds also cut single backups off. All 36 passed on 18 draws |
| A follower that restarts after BK1 finds no route | Not seen since that fix. `Restore.AFollowerThatRestartsWhileBackupsStandIn*` ends in a switch that loses nothing |
| A missing oldest base or snapshot goes unnoticed | Real. [BK4](bugs/BK4-a-missing-base-passed-as-sound.md) |
| A missing or damaged log object gives a snapshot that can't be read | Real. [BK2](bugs/BK2-a-snapshot-that-was-never-readable.md) |
| Readers make a request for each shard and second | Real. [BK5](bugs/BK5-a-rolling-restart-made-a-hole.md) |
| Commands give up at once; `RequestTimeout`; a list that is cut short; a server that deletes folders whole | All fixed with [BK9](bugs/BK9-new-credentials-ended-the-follower.md). The last has no test |
| A quoted column name makes an import trim values | Real. [BK8](bugs/BK8-an-import-dropped-rows.md) |
| Going back to the same images twice reuses a salvage's epoch | No: that epoch comes from the clock. `ArchiveHistory.EachOfTwoReturns*` |
| Steps of the clocks | Real. [HW1](bugs/HW1-HW3-HW8-HW13-the-archive-went-by-the-time-of-day.md), [AR5](bugs/AR5-a-standby-waits-for-clocks-that-were-set-back.md), [HL2](bugs/HL2-a-standby-stalled-after-two-steps-back.md) |
| TLS, and a real server | `test_s3_takes_large_objects*` runs MinIO with TLS. No other server has been tried |
| A purge beside a reload of a standby | Real. [PU1](bugs/PU1-a-purge-of-a-standby-never-ended.md) |
| A second `promote` succeeds after the source was forced open | Real. [HL1](bugs/HL1-a-take-over-relied-on-an-overruled-fence.md) |
| `BackupShard::Pin` does not check whether its shard is being loaded again | Never shown. It now checks, as other reads do. `Restore.NoScanOnBackupsShows*` runs whole scans, and passes without the check too. `Restore.NoScanOnBackupsPins*` asks a backup directly, and fails without it |
