# UL4. After a cut link, a repeat came before the close

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester.

**How it showed.** The link to a remote Ruby program dropped everything for 7.5 s. Then 8 of 8 counters had been raised twice, with no error.

**Cause.** The library's new connection was retried sooner than the old one's close. A reply counted as given once it was with the kernel, so the old connection was in no doubt.

**Fix.** A connection whose machine has acknowledged nothing of its replies for 0.4 s may be gone. Its sender's writes to its slots wait for the verdict, and are refused after 2 s. That ends after a minute, or a vanished socket would hold them for as long as the kernel retries.
The script then raised none twice.

**Cost.** One system call when a remote writer has rested for 0.2 s. After a cut, innocent writes may be refused until the old connection's next retransmission.

**Test.** `GatewayLosesAConnection.ARepeatDoesNotRunWhileTheFirstReplyIsLostOnTheWay`.
