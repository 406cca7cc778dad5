# ARC5: A replaced site passed for the present

Area: archive. Kind: bug. State: fixed.

**Found by** a tester (a model), on real processes.

**How it showed.** After a planned switch, `export` and `restore` with `--at latest` gave a value that the new site had overwritten. They named the present second, and gave no warning.

**Cause.** A demoted site goes on archiving empty seconds, and readers judged an archive only by the age of its last second.

**Fix.** `StandingOf` says what the archive's cluster is: open, a standby, demoted, or replaced, which means that a fence binds it. A command that names no exact state refuses a replaced site's archive, and names the time that it would have taken.
Every reader of a second warns unless the site is open, and so does a follower. `snapshot list` shows the standing. A fence that the source has overruled, or that is of an earlier term, counts for nothing.

**Tests.** `Promotion.NoReaderTakesTheOldSiteForThePresent`, `Promotion.NorTheArchiveOfASourceThatWasLost*` and `test_the_archive_of_a_replaced_site_does_not_pass_for_the_present`.

**Cost.** After a take-over that was given up, a restore needs `--at` with a time. A snapshot that is named by its id is read with no warning.

**What is left.** Only a follower writes the fence. After `promote --take-over --switched-off --now` with none running, the old archive can't know, and `--at latest` reads it. A tester (a model) showed that. The standby itself has no access to that archive.
