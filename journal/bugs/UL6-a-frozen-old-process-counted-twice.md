# UL6. A frozen earlier process counted twice

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester.

**How it showed.** A TLS client had stayed with the old process, which stood still for 6 s. Its library repeated an `INCR` at the new one, and the old one ran the first on waking.

**Cause.** A frozen process can post no doubt, and on waking it ran the input of a client that had gone.

**Fix.** There are two halves, since the write may have left before the freeze or not.

- Processes that serve side by side tell each other their senders, and when all their threads last ran. If one has stood still for 0.8 s, the others doubt its senders for ten seconds.
- On waking beside another process, it reads on for 50 ms before it runs any input, and runs no write of a client that has hung up.

Our first try asked the kernel whether the client had closed. The script still counted twice in 6 of 6 runs, while our own test passed. Ruby's library ends its TLS session and leaves the socket open, so only reading on shows the hang-up.

**Cost.** While one of two processes stands still, the programs that it serves get `-UNCERTAIN` from the other too.

**Test.** `test_an_old_process_that_stands_still_lets_no_write_run_twice`.
