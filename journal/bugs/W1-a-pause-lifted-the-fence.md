# W1. A pause lifted the fence, and an older pipelined write won

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the answers of a real cluster.

**How it showed.** One pipeline set a key to `old` and then `new`. The first write was refused, and the second arrived late and was accepted. The client
repeated the first, and `old` won. Over 128 kbit/s redis-py reported 1,502 successes.

**Cause.** The [fence](../pipeline-order.md) behind a refusal lifted after a short read or 10 ms of quiet, even in the middle of a command. Neither shows that the
client has read the refusal, nor does TCP's acknowledgement of it.

**Fix.** The fence lifts only on proof. The protocol has one message that a client sends only because it has read a reply: `ASKING`, after `-ASK`. When a slot
that had moved is back, its commands get `-ASK` with the node's own address, and the node counts them. Those that return behind `ASKING` pass, and the last lifts
the fence. A new refusal voids the open ones. After `-CLUSTERDOWN` the fence never lifts, and the connection is closed once the slot can be served. It is
closed too if `-ASK` goes unanswered, as redis-py's pipelines leave it. Timing now only chooses between two refusals, and the moment of closing. The
tracking of deliveries and three constants are gone. The probe and the bench follow `-ASK`.

**Tests.** `Ordering.NoPauseLiftsTheFence`, `TheFenceLiftsWithTheLastCommandThatReturnsBehindAsking`, `AskingProvesNothingAboutALaterRefusal` and
`AFencedConnectionIsNotClosedWhileAPipelineTricklesIn`. `test_a_slot_that_leaves_and_returns_causes_no_error` moves slots away and back under each
stock client, with single writes and transactions.

**Cost.** One more round trip for the first command of a slot that has come back. After an outage a connection that was refused goes on being refused until it is closed,
for up to 1 s, or 4 s if its input comes in pieces. A client of one's own making meets `-ASK`. A fenced connection holds 6 KiB. Speed was not measured.

**What failed.**

- *Refusing for good, or closing,* for a slot that returns. By its code, node-redis repeats on the same connection 16 times and then fails, and fails what is under way when
  a connection closes. A rolling restart would have shown errors.
- *Taking an identical write for the repeat.* A pipeline may hold the same write twice.
- *`-ASK` after an outage too.* This was our first version, and `UnheardRefusal.NoWriteIsAcceptedBehindItInTheSameTurn` failed at once: the client followed `-ASK` for the second
  write, while the first was still with the caller.
- *`-ASK` for commands that were already waiting behind a `-MOVED`.* They would come home before the first, which is on its way round. They get the same `-MOVED`.

**What is left.** A library that keeps sending while it repeats can put its repeat behind a newer write; it has then sent them in that order. The close
had faults of its own: [W12](W12-a-fence-was-closed-inside-a-pipeline.md), [C8](C8-a-busy-slot-got-its-connection-closed.md) and [C9](C9-a-full-link-was-refused-for-good.md).

**A second bug came out.** `ThinLink.*` then failed in one of its eight seeds, and 24 of 80 did, against 2 before. The old fence had kept refusing a flooded
node's writes for 0.7 s after its shards had come back, and that rest let the controller name the slow link. With the writes served, the node was taken for dead first. Two rounds of late pings
from two neighbours now name it at once, without the further 1.2 s, and 1 of 80 fails.
Another seed then showed the slow link renamed `wrong-address`, after a dial had timed out while the link was on trial. The trial's padding floods a thin link, so such a dial now counts against the link. A wrong
address on such a node is named up to ten minutes later, and the node has no duties either way.
