# UL2. An orderly close passed for a reset

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. [The sender's fence](../sender-fence.md) caused it, and no release has it.

**How it showed.** With the kernel's table of closed sockets full, and a gateway that looked 0.2 s late, 168 of 205 writes of clients that read their replies were fenced.

**Cause.** A socket that had vanished was taken for one that is about to send a reset. With that table full, one that closed in order vanishes too.

**Fix.** If its input has ended and all replies were acknowledged, the gateway waits 100 ms for the reset, and fences only if that comes. Believing the end of input at once would miss a client that shuts its socket down and then closes it with a reply unread.

**Cost.** The sender's writes to those slots wait that long.

**Test.** `test_an_orderly_close_fences_nobody_though_the_kernel_forgets_the_socket_at_once`.
