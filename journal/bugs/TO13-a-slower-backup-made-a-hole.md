# TO13: A slower backup made a hole just after the start

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

With 150 ms for one backup's requests and 2 ms for the other's, 16 to 19 seconds after `archive start` could not be read. At 800 ms, the command did not end in 150 s.

## Cause

The slow backup's stand-in began chains, and stopped as soon as one call of the slow one succeeded. That one had no base yet. Each of its stalls also dropped the uploads under way.

## Fix

A backup that stalls before it can be read asks for a stand-in until it can. Uploads outlast a new look at the place.

## Other ways, and wrong guesses

Requests side by side made the first script pass, but only narrowed the window. A slower run showed that.

## Cost

Both backups may copy the same first bases.

## Tests

`ArchiveHistory.BackupsThatAreSoSlow*`.
