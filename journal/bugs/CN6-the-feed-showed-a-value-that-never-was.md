# CN6: The feed showed a value that its key never had

Area: archive. Kind: bug. State: fixed.

**Found by** a tester (a model).

## How it showed

`MSET k first k last` gave the feed two entries, though no read could ever see `first`. Inside `MULTI` it gave one.

## Cause

The fast path of `MSET` logged every pair, and a transaction logs each key once.

## Fix

An `MSET` whose keys' hashes repeat takes a transaction's path. That costs every `MSET` a hash of each key, and their sort.

## Test

`ChangeFeed.AnMsetThatNamesAKeyTwiceShowsOnlyItsLastValue`.
