# BK3: `restore --at latest` finished an older second

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

A restore with `--at TIME` stopped at a missing object. A second one with `--at latest` finished that old second and opened the cluster.

## Cause

So that an interrupted "latest" can go on while the archive grows, it matched any state that had been begun.

## Fix

Each shard's origin records how it was asked for: by name, as the latest second, or by default. A command goes on only with the same wish, and otherwise starts afresh. It also does so if the second that was the latest has expired since.

## Other ways, and wrong guesses

The wish is no part of an origin's identity. If it were, two commands that mean the same second would keep restarting each other, and an owner of 0.4.0, which drops the field, would never seem to have begun.

## Cost

A restore of the latest state that 0.4.0 began starts afresh if the archive has grown.

## Tests

`Restore.OnlyTheSameWishGoesOnWithWhatAnInterruptedCommandBegan`, `Restore.TheLatestSecondIsChosenAnew*`.
