# N4. A node that stopped in order could drop its last reply

Area: gateway. Kind: bug. State: fixed.

**Found by** a model that ran `LeavingLate.ACommandThatComesWhileTheLogIsBeingClosedIsAnswered` with 40 seeds. Three failed.

**How it showed.** The client got the first of two replies, and then a reset.

**Cause.** The node exited once its replies were with the kernel. In those seeds the last one was written microseconds before the node looked, and was still on its way. The simulator drops such bytes at an exit.
Linux drops what it has yet to send or send again if the socket has unread input, as that of a pipelining client has.

**Fix.** A leaving node also waits until its clients' machines have acknowledged the replies, within the same limits of time.

**Test.** That test, which now runs all 40 seeds.

**Cost.** A client that vanishes just after a request makes the node use all of its 4 s.
