# TO5: One command left two snapshots

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

With one backup's requests slow, a snapshot that no command had printed stayed in the place, and a later plain `restore` took it.

## Cause

The slow backup and its stand-in each took one, and the command was given the first.

## Fix

The order lists the snapshots that the last four commands were given. A backup deletes its own if it is not the one named.

That left the snapshot of a backup that was killed before it reported. So each snapshot now states its command. Once the command has its id, it deletes the others of that command, and so does each sweep.

That left one which lands after the command has ended, from a backup that then dies. So the command also notes in the place which snapshot it was given. Every reader passes over the others of that command, they keep nothing from a sweep, and the next sweep, `create` or `delete` removes them.

## Other ways, and wrong guesses

One name for both would let the slow backup replace a snapshot, or bring it back after its deletion. If the stand-in reported the snapshot that it found, its slow writer might still remove that after an error. If a snapshot counted only once its command had noted it, an interrupted command would leave a hidden one.

## Cost

One empty object for each of the last 256 commands, from version 4 on. A listing reads the head of each snapshot that has no such note. A command that was interrupted notes nothing, and both of its snapshots are then sound and stay until a sweep.

## Tests

`ArchiveHistory.ABackupThatWasReplacedJustAsItTookASnapshotDeletesItsOwn`, `Snapshots.ABackupThatDiesJustAsItTookOneLeavesNoSecond`, `Snapshots.ASpareOneThatLandsLongAfter*`.
