# GJ3. A child that inherited a socket passed for its sender

Area: gateway. Kind: bug. State: fixed.

**Found by** a model reading the code, and then shown on real processes. **Fixed.**

**How it showed.** A program started another just after it had connected, and that inherited the socket. When the first later hung up with a reply unread, its repeat ran.

**Cause.** The search in `/proc` took the newest process that held the socket, so the fence was for the child's program.

**Fix.** The search finds every holder. If their programs differ, the sender is their account in its cgroup.

**Cost.** Each search reads the descriptors of all that account's processes, on its own thread. See [RL6](RL6-many-open-files-slow-the-search-for-a-sender.md).

**What is left.** A child that still holds the socket keeps it open, so no hang-up reaches the gateway. That is as with a proxy in [A1](A1-repeats-that-the-gateway-did-not-recognise.md).

**Test.** `test_a_child_that_inherits_a_socket_does_not_pass_for_its_sender`, which fails with the program of a999a71e.

**Since 0.6.0.** The search for a socket's process is gone, and its test with it. See [the fence by key](../fence-by-key.md).
