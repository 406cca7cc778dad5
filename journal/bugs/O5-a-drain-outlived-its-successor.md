# O5. One death in the middle of a drain stopped all writes

Area: control. Kind: bug. State: fixed.

Found by a model testing the operator's tools.

**How it showed.** The only backup was being replaced when its successor died. It was up with every file, but took no new ones, and writes got `-OVERLOADED`.

**Cause.** Placement ruled out a draining node even as the last resort.

**Fix.** The drain is suspended, as [H13](H13-draining-holders-left-too-early.md) describes, and status lists the trouble `drain-suspended`.

**Test.** `Drain.ABackupTakesItsWorkBackWhenItsSuccessorDies`.

**Cost.** A successor that only restarts can send shards back and forth once.

Since 0.5.0 a drain [can be called off](OP8-R60-O5-one-rule-for-drain-orders.md).
