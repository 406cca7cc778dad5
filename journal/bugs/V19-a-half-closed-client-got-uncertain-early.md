# V19. A client that had closed its sending side got `-UNCERTAIN` early

**Found by** a model that compared the promises of two releases.

**How it showed.** `nc` and the like close their sending side behind their commands. In a failover of over 1 s, their write got `-UNCERTAIN`, where other clients got its true reply.

**Cause.** The gateway took every end of input for a client that had given up, and cut its deadline to 1 s, so that its writes would not be sent long after it had gone.

**Fix.** It does so only if the client does not read on. For its own machine the kernel tells that. For another, a close within 0.4 s of the last command counts as reading on.

**What can't be known.** Another machine sends the same packet for both kinds of close, and shows the difference only when it gets a reply. If it closes after a longer wait, it is taken to have given up.
Its reply is then early, but true. Waiting for it too would send the writes of every remote client that has timed out up to 9 s later.

**Cost.** The writes of a remote client that gives up within 0.4 s wait out the whole deadline, and its sender's writes to those slots are refused meanwhile.

**Test.** `test_a_client_that_has_closed_its_sending_side_gets_the_true_reply_of_a_write_in_doubt`.
