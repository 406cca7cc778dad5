# W24. A node closed ioredis after its fence had lifted, and the next burst's older writes won

Area: gateway. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of [W20](W20-ioredis-scatters-a-burst.md), which caused it.

**How it showed.** After a plain resize, a program wrote in a loop that did not yield for 2.5 s, and then answered every `-ASK`. All three write nodes closed its connections all the same. A later burst of two writes
to each of 500 keys left 164 to 191 at the older value, as ioredis scatters commands for a node whose connection has ended. Release 0.2.0 passes.

**Cause.** Once a node had begun to wait for a pause in which to close the connection, it never looked at the fence again.

**Fix.** The wait ends as soon as the fence no longer obstructs.

**Test.** `Ordering.IoredisKeepsItsConnectionIfItAnswersEveryAskAfterALongBurst`. A first version, whose burst was of another slot, passed without the fix too. The tester's case passes on real processes.

**Cost.** Four looks a second at the fence of such a connection.
