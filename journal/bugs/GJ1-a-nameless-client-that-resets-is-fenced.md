# GJ1. A nameless client that reads its replies and resets is fenced

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a model reading the fix of [JL1](JL1-JL3-JL11-replies-were-taken-for-read.md), whose cost it is. **Open:** no rule can be right in both cases.

**How it shows.** A client with `SO_LINGER` at zero reads the reply to `INCR n`, and closes at once. Its next write to that slot gets `-UNCERTAIN`. Jedis before 5 closes so, as we recall; it was not run.

**Proof.** Take two runs with the same commands at the same times. In one the client reads its last reply and closes with no linger. In the other it closes with that reply unread, and then repeats the write.
We captured 50 of each on loopback. Every segment had the same flags, relative sequence and acknowledgement numbers, window and length. Reading a short reply sends nothing, and both closes destroy the socket, so `sock_diag` has nothing to describe afterwards.
Only a look between the read and the close tells the runs apart, and no server can make a client wait for one. The next `INCR n` must run in the first, and must not in the second.

| Set aside | Why |
|---|---|
| Sparing a reset whose socket is gone within 250 ms of the call | That tells Jedis from a firewall that resets only the gateway's side. A reset of both sides, or a cancelled call that is tried again, would count twice |
| Looking at the socket just after each reply | It is a race that the client usually wins, and costs system calls for each call |

A refusal costs time, and a guess a right answer, so the fence stays. `QUIT` avoids it, and on the gateway's machine so does a pause before the close.

**Tests.** `test_a_nameless_client_that_reads_its_reply_and_resets_is_not_fenced` is expected to fail. `GatewayLosesAConnection.AResetFences*` holds the other side.

**Since 0.6.0.** A reset from the gateway's own machine within 100 ms of the call's start raises no fence, and by then the gateway has seen whether the reply was read. From another address it still fences the keys of the last call, by the proof above. See [the fence by key](../fence-by-key.md).
