# C8. A busy slot that came back got its connection closed

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients. It came with the fix of [W1](W1-a-pause-lifted-the-fence.md), and was never released.

**How it showed.** A client 2 ms away sent 4,000 writes a second to four slots, while a write node was added and removed. node-redis failed up to 400 writes. A program that used ioredis crashed, as that library has no
handler for an `ASKING` that is lost.

**Cause.** With a command in each round trip, some `-ASK` is always open. The node measured from the first, and so took a client that answered them all for one that answered none.

**Fix.** It measures how long those take that were open at one moment, and then begins again.

**Test.** `Ordering.AClientThatAnswersEveryAskKeepsItsConnectionThoughOneIsAlwaysOpen`. The case above passes.

**Cost.** Such a slot pays a second round trip for each command, until the client lets up for one. That led to [C13](C13-a-busy-slot-stayed-fenced-and-ioredis-crashed.md).

**What we set aside.** Starting the time again at each `ASKING`. A client that answers only every other `-ASK` would then stay fenced for good.
