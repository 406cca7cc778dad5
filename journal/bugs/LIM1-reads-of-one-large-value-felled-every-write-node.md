# LIM1. Pipelined reads of one large value stopped every write node in turn

Area: speed. Kind: bug. State: fixed.

**Found by** a tester (a model). 400 connections each pipelined 1,000 `GET`s of one value of 20 KB. Loops stood still for
4 s, write nodes were found down five times in 15 s, and 90 to 700 reads a second were served.

**Causes.**
- For each large answer, `PlainReads` walked past all reads of the slot that had a job already.
- `RespServer` stepped all connections in one turn, and one confirmation fetched all the reads that waited for it.
- A gateway guesses a small reply at first. The node copied each value, parked the read, read it again, and only then told
  the gateway that the reply needed more room.

**Fix.** A read that has a job leaves the array that is searched. Steps and fetches keep to
[the turn's budget](../long-turns.md). A value that passes its gateway's room is not copied, and the gateway hears its size at
once.

| The tester's case, one run each on four busy cores | Found down | Reads a second | Another client's longest wait |
|---|---|---|---|
| The index, and a budget for steps | 0 | 35 | 6.8 s |
| Also no parking of what the gateway has no room for | 0 | 14,600 | 9.0 s |
| Also no copy of it, and a budget for fetches | 0 | 24,500 | 1.4 s |

**Tests.** `test_long_turns.py`, and `GatewayLargeReads.*`.

**Cost.** None that we could measure. A request in a deep pipeline of such reads still costs twice what it does in a shallow
one, since most are sent twice.
