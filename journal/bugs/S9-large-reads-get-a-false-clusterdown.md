# S9. Pipelined reads of large values get a false `-CLUSTERDOWN`

Area: speed. Kind: bug. State: fixed.

**Found by** a model testing what one client can do to a node.

**How it showed** in 0.2.0. One client pipelined 1,000 `GET`s of deep values of 4 MiB, and read at once. Up to 224 got
"no node with the files of shard 7 answers", with every node up. Holders reached 1 to 2.7 GiB.

**Cause.** `src/deep/read/remote_reader.cc` turns a holder's "overloaded" into "unavailable", and `OwnedShard::Excuse` says
"down" for any read that timed out without an error. R16 is the opposite mistake in the same place.

**Fix.** Three things.

- A connection's reads begin with a [small room](S6-conditional-writes-over-large-deep-values.md). Those that need more are parked unread, and begin again in order, as long as the connection's replies
  and reservations stay under 32 MiB. Their time starts only then, so a long pipeline is served whole. Before, all were read at once, and most were dropped and read again.
- A holder's "overloaded" for a whole message is kept, and so is "too large".
- A read that times out with no error is called overloaded if the shard has served all along and another member was in touch throughout (`Peers::InTouchSince`).

The parked reads of a client that has gone are no longer read at all.

**Test.** `LargeReads.APipelineOfGetsIsServedWholeOverASlowLink` and `Reads.AHolderThatRefusesAWholeMessageAsOverloadedIsNotCalledAbsent`.

**Cost.** A second round trip for large values. Not measured.
