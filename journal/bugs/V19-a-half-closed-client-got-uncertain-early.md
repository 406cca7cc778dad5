# V19. A client that had closed its sending side got `-UNCERTAIN` early

Area: gateway. Kind: bug. State: fixed.

**Found by** a model that compared the promises of two releases.

**How it showed.** `nc` and the like close their sending side behind their commands. In a failover of over 1 s, their write got `-UNCERTAIN`, where other clients got its true reply.

**Cause.** The gateway took every end of input for a client that had given up, and cut its deadline to 1 s, so that its writes would not be sent long after it had gone.

**Fix.** It does so only if the client does not read on. For its own machine the kernel tells that. For another, a close within 0.4 s of the last command counts as reading on.

**The rest.** Another machine sends the same packet for both kinds of close, so one that closed after a longer wait still got `-UNCERTAIN` after 1 s. We had taken that for the price of not sending a timed-out client's writes up to 9 s late.
But asking is not sending. Such a write is now *withheld*: until the deadline, owners are asked for its receipt, with no command, as for [a third owner](CM1-one-transaction-felled-every-write-node.md). It gets its true reply, or `-CLUSTERDOWN` if it never ran.
Its sender is fenced as soon as nothing of the connection can run any more, so that other connections need not wait for that.

**Cost.** The writes of a remote client that gives up within 0.4 s wait out the whole deadline, and its sender's writes to those slots are refused meanwhile.

**Tests.** `test_a_client_on_another_machine_that_closes_its_sending_side_late_gets_the_true_reply`, `test_a_client_that_has_closed_its_sending_side_gets_the_true_reply_of_a_write_in_doubt`.
