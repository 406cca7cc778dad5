# UO2, UO10: The place kept erased data that nothing needed

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed.**

## How it showed

UO2: with the archive off, a snapshot from before a purge was deleted, and `export --from` still gave the erased rows. If the place had once had an archive, a newer snapshot did not help.

UO10: with `--keep-for 10s`, no log object expired in six minutes.

## Cause

UO2: a sweep dropped a snapshot's own bases only from the front, and never the last. UO10: an idle shard's deep levels move on only after 128 KiB of log, and the sweep keeps every shard's log from the oldest such point.

## Fix

Bases that were written only for a snapshot go once a later run has one, wherever they lie, and so does their log. An idle shard moves on after half of `--base-every`.

## The last bases

The first fix left those, even if their snapshot was deleted. A `snapshot create` that runs meanwhile builds on their files, and would be lost after its command had succeeded. Copying the files anew did not help, since an idle shard's got the same names, and a late request would delete them.

Now the deletion first writes a **ban** on those names beside the files, and then looks for what needs them. A backup writes its base or snapshot, and then looks for bans. So at least one sees the other, and a backup that meets a ban copies the files again. Each owner installs a manifest when a run of the archive begins, so even an idle shard has new names. The snapshot's mark stays to the end, so an interrupted deletion can be run again.

| Way | Why it lost |
|---|---|
| A lock in the place | A command that dies holds it, and one that is only slow deletes after it was taken away. |
| Number the new files past the ban, with no new manifest | Sweeps tell an upload under way by its manifest's version, and would never take such files. |
| One object that lists all bans | Backups may run as another user, and must then be able to read what the command wrote. A name needs no right. |

## Cost

After the latest snapshot is deleted, the next copies its files again, and a place that has no base left gets all of them. A deletion that races with the start of an archive can give that a short hole. Each base takes one more listing, and each shard one more manifest a minute until the first bases are there.

The last snapshot from before version 4 still leaves its data, since that cluster's backups may know no bans. The command says so, and what to do. At first it also said so wrongly when an earlier snapshot stayed, whose chain it took for an abandoned one (MA4, from a model acting as tester).

## Tests

`Snapshots.ADeletedOneLeavesNothing*`, `Snapshots.WithNoneTheLogExpiresThoughShardsAreIdle`. For the last bases: `Snapshots.TheOnlyOneLeavesNothing*`, `Snapshots.TheLatestOneLeavesNothing*`, `Snapshots.TheDeletionOfTheOnlyOne*`, `Snapshots.OneThatIsTakenWhileTheLastIsDeleted*`. In the simulator a deletion is one step, so we also raced twelve with `snapshot create` on real processes. Every new snapshot was whole.
