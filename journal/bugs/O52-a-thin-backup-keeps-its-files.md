# O52. A backup whose link is too thin for its files never sheds them

Area: control. Kind: bug. State: open.

**Found by** a model that fixed [H44](H44-a-backup-on-a-thin-link-got-its-files-again-and-again.md). **Still open.** It was seen only in the simulator.

**How it shows.** One of three backups gets 4 KiB/s on each connection to each merge node, under 80 KiB/s of writes. After a minute it still has five shards, of which it lacks 3 MB.
Status is honest about it: those shards are not fully copied, the `Copying` line stands still, and `TercetCopiesMissing` fires after an hour.

**Cause.** Only lag in the log cuts a backup's share of files (`Examiner::RationFiles`), and the log comes from the owners.

**Why it is not fixed.** The sign would be that the missing bytes do not shrink. But they also grow while a sound backup is given shards, or while `copy_bytes_per_second` or a busy merge node holds it back,
and moving files then makes more copying. Telling these apart takes a comparison with other backups that copy from the same nodes.

**What failed** ([patch](../patches/shed-files-that-never-come.patch)). We cut the files of a backup that has lacked some for 20 s and gains nothing on them, while two other backups lack none.
It was named after 27 s. But after a minute it still lacked 1.2 MB when its share was halved every 10 s, and 0.4 MB when all was taken at once. So a verdict is not enough.
A shard whose files are being copied leaves only a node with no share (`Round::Rescues`), which explains the first figure. The second was not traced. In the one scene that we tried with the fault at a merge node, no backup was blamed.

**Test.** `KnownInAWard.ABackupsLinkHoldsButIsTooThinForItsFiles` is expected to fail.

Its link had 4 KiB/s until 0.6.0, which names such a backup and takes its files in six seeds of six. We did not trace why. At 8, 12 and 16 KiB/s it kept them in all twelve runs, so the test now has 8.
