# TO5: One command left two snapshots

**Found by** a model acting as tester, on real processes.

## How it showed

With one backup's requests slow, a snapshot that no command had printed stayed in the place, and a later plain `restore` took it.

## Cause

The slow backup and its stand-in each took one, and the command was given the first.

## Fix

The order lists the snapshots that the last four commands were given. A backup deletes its own if it is not the one named.

That left the snapshot of a backup that was killed before it reported. So each snapshot now states its command. Once the command has its id, it deletes the others of that command, and so does each sweep.

## Other ways, and wrong guesses

One name for both would let the slow backup replace a snapshot, or bring it back after its deletion. If the stand-in reported the snapshot that it found, its slow writer might still remove that after an error.

## Cost

The command reads each snapshot's head. A spare one that lands after the command has ended, from a backup that then dies, stays until a sweep, and for good if four more commands come first.

## Tests

`ArchiveHistory.ABackupThatWasReplacedJustAsItTookASnapshotDeletesItsOwn`, `Snapshots.ABackupThatDiesJustAsItTookOneLeavesNoSecond`.
