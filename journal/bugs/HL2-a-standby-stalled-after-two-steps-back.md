# HL2: A standby stalled after two steps back of its source's clocks

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, in the fix of [AR5](AR5-a-standby-waits-for-clocks-that-were-set-back.md). **Fixed.**

**How it showed.** The clocks were set back and confirmed twice while the follower was away. It then waited on a hole.

**Cause.** A chain stated only the second from which the clocks last fell. The standby stood after that, so the archive looked like an old copy.

**Fix.** A chain also states the highest second from which they ever fell. A standby that stands at or before that, where no chain since the last fall has got, is loaded again.

**Other ways.** A list of all falls tells no more, and grows.

**Cost.** One more number in each base, once the clocks have been set back.

**Test.** `ClocksSetBack.AndConfirmedTwice*`.

**Seen to fail** at a999a71e in a build in which only the last fall counts.
