# TO5: One command left two snapshots

**Found by** a model acting as tester, on real processes.

## How it showed

With one backup's requests slow, a snapshot that no command had printed stayed in the place, and a later plain `restore` took it.

## Cause

The slow backup and its stand-in each took one, and the command was given the first.

## Fix

The order lists the snapshots that the last four commands were given. A backup deletes its own if it is not the one named.

## Other ways, and wrong guesses

One name for both would let the slow backup replace a snapshot, or bring it back after its deletion.

## Cost

A backup that is killed between writing a snapshot and reporting it still leaves one. That is a sound instant of the command, and `snapshot list` shows it.

## Tests

`ArchiveHistory.ABackupThatWasReplacedJustAsItTookASnapshotDeletesItsOwn`.
