# H44. A backup on a thin link lost and regained its files again and again

Area: control. Kind: bug. State: fixed.

**Found by** a model that tried to break the fixes of sick nodes, and then shown on real processes.

**How it showed,** as in 0.2.0. One of three backups got 400 kB/s, under 8,000 writes/s. Seven times in 100 s it was given all its shards, began to copy them, broke its link with that, and lost them again. Each round changed the epochs of those shards twice, and the other backups copied the files anew. No answer was wrong.

**Cause.** It was named `slow-link`, but that costs a backup only its votes, since a distant backup is a good one. Its share of files is cut when it lags for a while, and it never kept a shard for that long: repair took them, around the broken links. So its share stayed whole, and the balancer filled it at once.

**Fix.** A backup that is named `slow-link`, has gone down twice in a row and keeps no shard loses its share of files (`Examiner::RationFiles`). It climbs back by the usual steps, with a longer wait after each relapse. The rule takes no file from a backup that has any, so two short partitions cause no copying.

**Test.** `LinkOutage.ThatComesBackWithABackupsFilesKeepsThemAwayForLongerEachTime`. Without the fix the backup gets files 11 times in two minutes.

**A hole in the first fix.** The test passed on its own seed and failed on 9 of 12 others, which another change of messages brought to light. The share went on climbing while the backup was cut off, so it relapsed from too high a step, and
then again from a lower one. It now holds during an outage, and 16 of 16 seeds pass.

**Cost.** Once the link is mended, such a backup needs about 90 s for its whole share, and up to ten minutes more after several relapses. A restart ends the wait.

**Not changed.** In the simulator a thin link does not break. There a backup with a quarter of the rate that its files needed stayed `catching-up` for 150 s and kept its shards, which status did not count as fully copied. Only lag in the log cuts a share, and not lag in files ([O52](O52-a-thin-backup-keeps-its-files.md)).
