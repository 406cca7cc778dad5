# OT3: `remove` took the last backup of a cluster with an archive

Area: archive. Kind: bug. State: fixed.

**Found by** a tester (a model).

## How it showed

`tercet remove` of the last backup succeeded with no word of the archive. One lease later, every write was refused.
With no lease, the archive and any standby stopped.

## Cause

Only backups write the archive and renew its lease. `archive start` asked for a backup, and `remove` did not ask for the
archive.

## Fix

While the archive is on, `remove` refuses a backup that is up if no other that is up will stay. A dead one may still go,
since that changes nothing.

## Test

`Archive.ItsLastBackupIsRemovedOnlyOnceItHasStopped`.
