# R28. One large write over a thin link costs its owner its shards

Area: control. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. An owner that could send 40 Mbit/s was given one value of 15 MiB. That write got
`-UNCERTAIN` after 3.3 s, and small writes to its other shards got `-UNCERTAIN` and `-CLUSTERDOWN`. It was named
`slow-link`, and lost all 4 shards.

**Cause.** Every shard's records and the pings share one ordered lane, so all wait behind the value, and the late pings
count as severe (`src/control/health/slow_node_detector.cc`).

**Fix.** A record over 1 MiB goes on the bulk lane, which is a connection of its own (`src/log/replication/detours.cc`). Every release takes log frames on either lane.

- A follower that sees a gap fetches the record, which would send it twice, and on the live lane. So until it has arrived, the shard's later records follow it there. Confirmations
  of reads stay on the live lane, and leave the large record out of their position. An empty fetch behind the record tells when it has arrived.
- The write waits for as long as its record moves. Other writes to that one shard keep their deadlines, and are refused with `-OVERLOADED` in place of `-CLUSTERDOWN`.
  A batch that holds a versioned deletion gets no extra time, since the version's life allows only twice `request_timeout` for the commit.
- The node leaves out up to 30 s of late pings after a large record (`src/node/burst_allowance.h`).

**What failed.** The other lane alone passed in the simulator, where each connection has its own rate, and failed on real processes. Three full connections kept the
kernel's queue so long that pings on the live lane took 163 ms, and the node was named `slow-link` all the same. Sending the record in pieces would not have emptied that queue either,
and 0.2.0 could not have read them.

**Test.** `SlowTransfers.ALargeWriteHoldsUpNoOtherShardAndNoRead`, `ADeletionIsNotAcknowledgedLateForTravellingWithALargeValue` and `ALargeWriteDoesNotMakeItsOwnerSlowButALinkThatStaysSlowDoes`.

**Cost.** Large records share their lane with file copies. On a node that writes such records, a link that is slow but not flooded is named up to 30 s later. A follower
that has missed a large record still fetches it on the live lane. Speed was not measured.

**Local reads.** The owner's small messages now pass a large record, but they carry its commit position, and a backup's `READONLY LOCAL` read waits until it has applied that far (`SlowTransfers.ALocalReadIsNotStaleBehindALargeRecord`).
On real processes, a backup that could receive 16 Mbit/s was sent values of 1 to 8 MiB for 40 s. It redirected 12 reads, and the oldest of its 1,346 answers was 1.59 s stale.
