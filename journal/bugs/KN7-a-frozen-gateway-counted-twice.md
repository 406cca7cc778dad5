# KN7. A frozen gateway counted twice

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** With a freeze of 3 s and a timeout of 2 s, 5 of 5 increments counted twice.

**Cause.** On waking, two threads found the write and its repeat, and neither had seen a stall.

**Fix.** Before a write runs, it waits for the verdict on each hang-up that the kernel already knows; see [the sender's fence](../sender-fence.md). A connection that has hung up before a waking gateway accepts it runs no write.

**Cost.** One system call for each read of a socket that brings writes.

**Test.** `test_a_gateway_that_stood_still_runs_one_of_a_write_and_its_repeats`.

**Seen to fail** with the program of 72d5279e.
