# W23. A kept `-MOVED` went to half of a later pipeline, and an older write won

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients. It came with the fix of [W1](W1-a-pause-lifted-the-fence.md), and was never released.

**How it showed.** In a plain resize, one `pipeline()` of ioredis had 100 `INCR`s of a key, and its first two were applied last, with no error. That showed 3 or 4 times in about 250 moves. By hand it took a write of 3 kB and then a short one, on a
connection that had got `-MOVED` just before the slot arrived: the first got `-MOVED` again, and the second `-ASK`, which comes home a round trip sooner.

**Cause.** A slot's `-MOVED` is repeated to the commands that were waiting behind it, but nothing tied it to those. It was kept until a short read found the connection idle, or until the next tick. So a new pipeline could get it, and lose it halfway.

**Fix.** It is good only for the commands that have arrived when input next begins between two commands with nothing left unread. Those keep it however long they wait, and no later one gets it.

**Tests.** `Ordering.APipelineThatBeginsAfterTheSlotIsBackIsNotSentTwoWays` and `NorIsOneThatFindsAnotherSlotsCommandUnderWay`. The case above passes.

**Cost.** None that we know of.

**What is left.** A slot that really arrives, or leaves, between two pieces of one pipeline still sends them two ways. That is the second move of [W20](W20-ioredis-scatters-a-burst.md).

**What we set aside.** Keeping the `-MOVED` until the input pauses. The repeats come back with no pause, and would use up their 16 tries.
