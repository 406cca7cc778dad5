# BK2: `snapshot create` gave a snapshot that could not be read

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

A damaged file was deleted, as the manual said. A snapshot that was taken before the next base printed its id, and its export failed.

## Cause

The snapshot, status and `demote` all went by what had been written. Nothing looked at what was still there.

## Fix

An audit lists each base's files and follows the heads of the log objects from the base to a position, as a reader would. A snapshot is written only after one. Each backup also audits its chains from time to time, while a snapshot waits, and before it reports a demotion. On a flaw it begins a new chain, and status shows the lost seconds as a hole. A base's files are listed once more just before it is written.

After the audit, the backup reads every file and record that the snapshot needs, 16 MiB at a time. If one is damaged, it writes no snapshot, and the command fails and names the object.

## Other ways, and wrong guesses

A new base in the same chain does not mend a missing log object, since it may cover no more of the log than the old one. A new chain ships that log again. The first fix left damage inside files to `snapshot verify`, to keep snapshots quick. So the command still printed the id of a snapshot that could not be read.

A backup could delete a damaged object by itself, and the audit would do the rest. But one wrong read would then destroy a file that older snapshots need.

## Cost

A snapshot takes as long as one backup needs to read all the data from the place. `demote` reads the heads of up to `--base-every` of log. Audits pause for 100 ms for each object that they looked at, between 10 s and 15 minutes, and status can be wrong about a lost object for that long. A standby loads a shard again after its new chain.

## Tests

`ArchiveLoss.*`, for a file, a base and a log object. `Snapshots.NoneIsTakenOverADamagedObject*`, for damage inside a file and a section.
