# LOG1: A scan showed a key as absent seconds after its relative expiry began to run

Area: scans. Kind: bug. State: fixed.

**Found by** a tester (a model).

## How it showed

Syncs stalled for 2.5 s while `SET ... PX 4000` of a new tag was in the log. A scan across shards showed no key after
2 s, and yet the key was gone 2 s after that.

## Cause

Reads wait for a dated write that is overdue. A scan waited only in the shards that the owner's directory named, and the
directory learns of a tag at its commit.

## Fix

An owner answers a scan's first round only once all of its overdue dated writes have committed, in whichever shard.

Looking through the uncommitted batches for keys of the range would spare other scans that wait. We did not: in an
overload every shard is overdue, and each scan would parse all that is in flight.

## Cost

While a commit with a relative expiry has taken over 200 ms, that owner's part of every scan across shards waits for it.

## What is left

A write becomes overdue at a tick. So an owner that wakes from a pause may answer reads for up to one tick before it
notices. That is only reasoned.

## Test

`SlowCommit.NoScanAcrossShardsMissesANewTagWhoseLifeIsRunning`.
