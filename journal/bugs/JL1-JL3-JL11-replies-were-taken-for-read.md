# JL1, JL3, JL11. Replies were taken for read, and repeats ran

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

| Id | How it showed | The guess |
|---|---|---|
| JL1 | A firewall answered the gateway's packets with resets for 0.1 s. All 24 connections of Ruby's `redis` counted an `INCR` twice. | A reset soon after a quick call, from a client with no name, was an old Jedis closing. |
| JL3 | ioredis in another network namespace was paused for 7 s, and timed out on waking. Half of its connections counted twice. | A reply that another machine had acknowledged 5 s ago had been read. |
| JL11 | `INCR` and `QUIT` were sent together, and the replies left unread. The repeat ran. | A client that quits has all that it wants. |

**Fix.** Only evidence counts.

- A reset fences, unless the kernel has shown that all was read, or the client has named itself as Jedis.
- The slots of another machine's connection age only with its own calls. Those from before its last pause are dropped if it closes in order, since unread replies would have made that a reset.
- After a call that ends in `QUIT`, the gateway closes only once the replies are read, or for another machine after 0.4 s.

At first a stop of the gateway then fenced every idle writer on another machine, as it took their slots before they were dropped (MG3, which the next tester found). `AStopFindsNothingToFence*` covers that.

**Set aside.** Asking whether the reply was acknowledged before the reset. Jedis closes before its kernel's delayed acknowledgement leaves, so it would look like the firewall. We tried it with bare sockets that close as Jedis is said to: from the second call on, 0 of 150 replies that had been read were acknowledged. A first call's always was, read or not. Jedis itself was not run.

**Cost.** Jedis before 5 gives no name, so closing it without `quit` just after a write fences those slots. So does a reset, for the last slots of an idle connection from another machine.

**Tests.** `GatewayLosesAConnection.AResetFences*`, `test_a_pipeline_that_ends_in_quit_is_fenced_only_if_its_replies_are_left_unread`.

**Since 0.6.0.** JL11 is given up: a connection that has sent `QUIT` raises no fence, since no library repeats such a call. JL1 holds for other addresses, and on the gateway's machine after 100 ms. See [the fence by key](../fence-by-key.md).
