# BK4: A missing base passed as sound

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes.

## How it showed

The only base of a shard's latest chain was deleted. `snapshot verify` passed, and `restore --at latest` gave the end of the chain before, so all 2,000 keys were old. A missing snapshot likewise made a plain restore take an older one.

## Cause

No object named a base or a snapshot, so a missing one looked like one that had expired or was yet to come.

## Fix

Each has a mark, which is written after it and removed before it. `snapshot verify` names every mark with no object. `--at latest` is refused if the missing base lies beyond the chains that can be read. The sweeper spares what a missing base or snapshot may need.

## Other ways, and wrong guesses

If each base named the one before it, the oldest and the newest would still need rules of their own, and snapshots a third. Taking any chain with no base for damage would raise a false alarm during each first upload.

## Cost

One more object for each base, and two more listings for each shard when the catalog is read. Marks begin with version 4, so a missing base of 0.4.0 is still not named.

## FA8: the mark stopped the sweep

A model acting as tester found this in the fix. Release 0.4.0's `snapshot delete` leaves the mark, so the snapshot looked lost. Nothing told the sweeper what it needed, so nothing expired any more, and status was healthy.

A snapshot's mark now holds a copy of it. The sweep spares what that names and does the rest, and status has a trouble that names `snapshot delete`. A damaged base is such a trouble too.

That release's deletion still can't be told from a loss, so it must be repeated. We thought of a mark with a name that its sweep removes as rubbish, but one deletion would then take the marks of all snapshots.

## Tests

`ArchiveHistory.TheMissingBaseOfALaterChain*`, `ArchiveHistory.AMissingSnapshotIsNamed*`, `Archive.EveryDamagedOrMissingObject*`, `Snapshots.AMissingOneIsATrouble*`.
