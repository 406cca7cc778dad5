# O43. A copy's nodes of 0.2.0 reached the original once its controller had restarted

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools, while it tried to break the fix of O36.

**How it showed.** A cold copy had a new controller and nodes of 0.2.0. The controller restarted while some nodes were not up yet. In 5 of 9 runs the copy's nodes then dialled the original's, which refused them. No harm was shown.

**Cause.** O36's fix believed all that an old node said it heard, if it had come with a map from an earlier leader. But such a node lists each *new* neighbour as heard for a moment, and the earlier leader may be the copy's own.

**Fix.** Only its first report to a new leader counts. By then it suspects the neighbours that it could not dial. That also removes a field.

**Test.** `StoredAddress.IsNotPublishedWhenAnOlderReleaseListsANewNeighbour`. The tester's case passed once on real processes.

**Cost.** During an upgrade, a node that was unheard at a change of leader and can't reach the new one gets no address from old neighbours.

**What is left.** A neighbour that was new in the last second of the earlier leader may still be believed. That can't matter in a copy that `tercet prepare-image --copy` has prepared, since it has none of the original's addresses
and an id of its own. [O23](O23-a-trial-restore-harms-the-original.md) has that command, and the test of a copy that goes without it.
