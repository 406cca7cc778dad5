# BK2: `snapshot create` gave a snapshot that could not be read

**Found by** a model acting as tester, on real processes.

## How it showed

A damaged file was deleted, as the manual said. A snapshot that was taken before the next base printed its id, and its export failed.

## Cause

The snapshot, status and `demote` all went by what had been written. Nothing looked at what was still there.

## Fix

An audit lists each base's files and follows the heads of the log objects from the base to a position, as a reader would. A snapshot is written only after one. Each backup also audits its chains from time to time, while a snapshot waits, and before it reports a demotion. On a flaw it begins a new chain, and status shows the lost seconds as a hole. A base's files are listed once more just before it is written.

## Other ways, and wrong guesses

A new base in the same chain does not mend a missing log object, since it may cover no more of the log than the old one. A new chain ships that log again. Reading every byte would also find damage inside files, but would make a snapshot as slow as a restore. That stays the job of `snapshot verify`.

## Cost

A snapshot and `demote` read the heads of up to `--base-every` of log. Audits pause for 100 ms for each object that they looked at, between 10 s and 15 minutes, and status can be wrong about a lost object for that long. A standby loads a shard again after its new chain.

## Tests

`ArchiveLoss.*`, for a file, a base and a log object. Damage inside a file is still open, and `test_no_snapshot_is_given_that_needs_a_damaged_file` shows it.
