# X35. A log whose reads all failed named no node, and counted as a copy

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the core, as a twin of [X32](X32-a-write-node-whose-renames-failed.md).

**How it showed.** Every read of one write node's `log/` gave `EIO`, while its writes and syncs worked. Status said `Healthy`, and counted that log as a copy.

**Cause.** The probe only writes. A healthy node seldom reads its log, and a failed read of it was taken for one damaged record, never for an error of the disk.

**Fix.** The scrubber already looked at the size of every segment each second. That job now also reads one block of the log past the page cache. It tries both ends of each segment until one read works.
If none does, that counts as an error of real work, so after about 6 s the node has a `failing-disk`, loses its duties, and counts as no copy. A log with bad blocks names nobody, and is repaired as before.

**Rejected.** Reading `node/probe`, since `log/` may be a disk of its own. Condemning a segment at a failed look, since the error may pass.

**Tests.** `FailingDisk.AWriteNodeThatCanReadNoneOfItsLogIsNamedAndKeepsNoCopy`, and the case `unreadable-log` of `test_node_with_a_dead_disk_loses_its_duties` on real processes. Both fail without the fix.
`FailingDisk.ALogWithBadBlocksNamesNobody` has the bound.

**Cost.** One direct read of 4 KiB a second on each node. Segments that can't be read while another can are still found only by a read or the scrub.
