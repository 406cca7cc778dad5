# S7. Pages that waited for a slow reader were charged to no budget

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing what one client can do to a node.

**How it showed** in 0.2.0. One client pipelined 700 one-tag `PREFIX` of 3 MB each, and did not read for 5 s. The owner
grew to 3.5 to 4 GiB, where replies may take 512 MiB, and stalled for 1 s. With the default `suspect_after`, 1,000 such
pages got it found down.

**Cause.** Up to 1,024 reads of a connection fetched their rows at once, and a reply was charged only when it was whole. One that found no room was
cleared to be read again, but clearing kept its buffer.

**Fix.** Clearing a reply frees it. A range has *room*, as a read of keys has (`store/room.h`): 64 KiB at first. One that outgrows it drops its rows at the end of
its [step](S4-one-big-scan-gets-a-node-failed-over.md) and says how much to try next, which is what its `LIMIT` suggests, or else eight times as much. The connection then reserves that
from its 32 MiB, and the node from its budget for large reads, before it is read again. The read whose turn has come always goes.

**Test.** `Steps.AReadKeepsToItsRoomAndSaysHowMuchToTryNext`. In the first case, on real processes, all 700 pages are now served, the owner peaks
at 113 MiB, and the longest `PING` took 0.19 s on a busy machine.

**Cost.** A page of one tag over 64 KiB reads its first 64 KiB twice. With no useful `LIMIT` it may start up to four times more, and in all read about twice its size. Not measured.

**Not tried.** Keeping the snapshot between tries would save that, but a slow client would then pin memtables and files for as long as it liked.
