# S8. A slow reader that has half-closed loses the end of its reply

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing what one client can do to a node.

**How it showed** in 0.2.0. A client sent a `GET` of 16 MiB, shut its sending side, and read steadily at 40 KiB/s. The
connection ended after 4.6 MB. Without the half-close the reply arrives whole.

**Cause.** A connection that was ending had 10 s to make progress, which was measured by the node's own queue. That moves only when the kernel has drained
about a third of a send buffer of 4 MiB, so a slow reader passed for one that was stuck.

**Fix.** That limit is gone. A connection that is ending holds no more than an open one, so the same rule now covers both: it is closed only if it has stalled while memory is short.
Progress counts what the client's machine has acknowledged (`SIOCOUTQ`).

**Tests.** `Bounds.AConnectionThatIsEndingWaitsForItsClientToRead`, which ends with `QUIT`, as the simulator has no half-close. The case above passes. The simulator has no send buffer, so no test tells the two measures of progress apart.

**Cost.** A client that has half-closed and never reads keeps its connection, as one that has not does. One system call a second for each connection whose output has backed up.

**What we set aside.** Changing only the measure. A receiver opens its window in large steps too, so a slower reader would still have been cut off.
