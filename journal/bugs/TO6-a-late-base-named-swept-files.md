# TO6: A late base named files that a sweep had taken

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

A backup's link stalled for 15 s as it wrote a base. Ten listed seconds could then not be read. A folder that was unmounted for a moment during an upload also gave a base with no files (TO11).

## Cause

The backup checked that no later base was there, and then wrote its own. Between the two, the stand-in wrote a later one, and a sweep took the files that no base named.

## Fix

The backup lists the files before it writes the base, and checks for a later base again afterward. Only then does it write the mark, and otherwise it removes its base. In case it dies first, readers pass over a base that has no mark, lacks files, and precedes one with a mark.

## Other ways, and wrong guesses

An object that announces each upload has a race of its own with the sweeper's listings, unless only the sweeper removes it. The mark was there already.

## Cost

Three more requests for each base.

## Tests

`ArchiveHistory.ABaseThatLandsAfterASweepHasTakenItsFilesIsPassedOver`.
