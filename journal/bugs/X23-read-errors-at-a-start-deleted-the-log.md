# X23. Read errors that passed during a start made a node delete its sound log

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the core. Release 0.2.0 has it too.

**How it showed.** While each of three members started, reads of its `log/` gave EIO for 200 ms. Each removed its segment at once, every shard was stuck, and after `salvage --accept-loss` all 300 keys were gone. With logs of two members and one
replaced disk, errors on one node were enough. Errors on `node/segments` lost nothing, but left the shards waiting for an accepted loss.

**Cause.** A start tried each block three times with no pause, and took zeros for it. The segment then had no live record, so it was removed, and the node gave up vouching for its past. A failed call was taken for wrong bytes, as in [H16](H16-a-passing-error-condemned-a-file.md).

**Fix.** A start concludes nothing from a disk that does not answer.

| Reads | The start |
|---|---|
| Fail for every block of a segment, or for `node/segments` | Fails before the identity or any segment is given up. The supervisor starts it again, as after an unreadable `node/identity`. |
| Fail for [up to 15 blocks](T3-an-outage-of-part-of-a-disk-passed-for-bad-sectors.md) eight times in a row, while another block of the file is read each time | Takes those for bad sectors, which is damage. The segment ends in `set-aside/`, whole, and is not removed. |

**Tests.** `UnreadableAtStart.*` and `LogDisk.ASegmentWithBlocksThatStayUnreadableIsDamagedAndIsSetAsideWhole`, which failed before the fix. Both real cases now pass.

**Cost.** A node whose list, or a whole segment, stays unreadable does not start until someone moves that file away, and its error says so. The cluster goes on without it. A node that has set a segment aside can't be removed until that file is dealt with.

**Not chosen.** Waiting some seconds inside the start. Any limit is too short for some outage, so the start would have to fail after it in any case.

**The same mistake elsewhere.** A running node keeps a record whose read has failed until it has another copy. An unreadable `node/identity`, or a controller's file, already failed the start. The top is only a cache.
A saved manifest had the same fault: [X36](X36-a-saved-manifest-with-a-read-error.md).
