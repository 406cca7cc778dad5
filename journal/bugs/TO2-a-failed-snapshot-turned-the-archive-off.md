# TO2: A failed snapshot turned the archive off

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

`snapshot create` ran on a machine where the shared folder was not mounted. It failed, the running archive was off, and status was healthy.

## Cause

The command labelled the empty folder. The controller took the new label for an emptied place and began a new run, whose check failed.

## Fix

While the archive is on, a snapshot with another label is refused. So is a start, as long as any backup still uses the place.

## Other ways, and wrong guesses

Refusing every such start would be simpler, but a start is how an emptied place is put to use again. So a start from such a machine still ends an archive that no backup can reach, and says that it failed.

## Cost

None.

## Tests

`ArchiveHistory.ACommandThatSeesAnotherFolderLeavesTheArchiveOn`.
