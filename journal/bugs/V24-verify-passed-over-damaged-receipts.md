# V24: `snapshot verify` passed over damaged receipts

Area: archive. Kind: bug. State: fixed.

**Found by** a model that compared the promises with their history.

## How it showed

Damage in `ends/` was not named, and the promise had been narrowed to fit.

## Cause

Readers skip a damaged receipt, since no row depends on it, and `verify` used the same call.

## Fix

`verify` checks the head of each receipt and mark.

## Other ways, and wrong guesses

A receipt that is missing is still not named. Nothing records which backups ever wrote one, and the next log object replaces it.

## Cost

One request for each.

## Tests

`Archive.EveryDamagedOrMissingObject*`.
