# R10. A wrong answer that only the work that was set aside had fixed

Area: log. Kind: bug. State: fixed.

**Found by** a model reading the project's records.

**How it showed.** A note on the [speed work that was set aside](../patches/after-0.2.0-speed-work.patch) said that it had also fixed "a wrong answer from 0.1.0", and broke off there.

**Cause.** That work's journal and its test, `Salvage.ABackupWithNoVoteDropsWhatAnOldImageLost`, describe a backup with no vote that went on showing writes which a plain salvage had lost. That is [W6](W6-a-backup-forked-after-a-plain-salvage.md), and no other bug.

**Fix.** W6's. The comparison of lineages in `FedTop::Follow` comes from that work. By itself it mends only tops: deep trees, trims and manifests fork in the same way.

**Test and cost.** As for W6.
