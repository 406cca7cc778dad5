# TO10: `snapshot verify` called a vanished place sound

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

The folder was unmounted while `verify` read a damaged archive, and it printed "All is sound".

## Cause

Whatever had gone passed for expired, and a folder that is not there lists as empty.

## Fix

An empty listing, and the finding that an object has gone, count only if the label is there just afterward. That guards the sweeper and the catalog too. `verify` also ends by checking the label.

## Other ways, and wrong guesses

The check at the end alone would miss a folder that is mounted again in time.

## Cost

One more request for each empty listing.

## Tests

`ArchiveHistory.APlaceThatVanishesWhileItIsVerifiedIsNotSound`.
