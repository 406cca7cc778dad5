# TO1: A backup that woke late set the archive's end back

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

A backup was paused for 20 s, and woke after the rest of the site had died. `restore --at latest` then lacked the writes of those seconds. While the cluster ran, the same pause could make a hole (TO3).

## Cause

The backup wrote its old records under a new name. The search for a chain's end took the section in the newest object.

## Fix

The search takes the section that goes furthest, and stops only at objects whose names are earlier than that section's second.

## Other ways, and wrong guesses

The old guard passed over sections below the latest base, which may be an hour old.

## Cost

See [BK1](BK1-the-archive-stood-still-under-healthy.md).

## Tests

`ArchiveHistory.OldRecordsFromABackupThatWakesLate*`.
