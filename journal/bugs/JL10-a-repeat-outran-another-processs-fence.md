# JL10. A repeat outran the fence of another process

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** After a reload with TLS, a client closed an old connection with its reply unread, and repeated the write at once on a new one. 42 of 524 counted twice.

**Cause.** A write waits for the verdict on every earlier hang-up, but knew only those of its own process.

**Fix.** Each process keeps its sockets in a second epoll set that nobody reads, and which is therefore ready from a connection's end until its verdict. Those sets are members of one that is handed from process to process.
While a process has company, each batch of writes asks that one too. A socket that fails is closed before its verdict, so an eventfd stands in for it. A frozen process is overlooked once [its senders are in doubt](JL4-JL5-a-frozen-process-let-repeats-run.md).

| Set aside | Why |
|---|---|
| Asking the other process before each write, through the shared file | Every write would wait for milliseconds, for as long as a pool kept one old connection |
| One set of sockets for all processes | Whoever reads an event takes it from the process that must judge it |

**Cost.** Two more system calls for each connection, and one for each batch of writes while two processes serve. Neither was measured.

**The rest.** A process that was handed nothing, because the one before it was stopped, had no set in common with a still older one. It now sends its new set to each other process, which moves there (`HangUpBoard`).
With it goes an eventfd that is ready in that set, and that only the message keeps open. So writes wait until the old process has moved, has ended or is in doubt. That costs up to 0.2 s at such a start, and one more system call for each batch of writes while two processes serve.

**Tests.** `test_a_repeat_at_the_new_process_does_not_outrun_the_hang_up_at_the_old_one`, and `test_no_repeat_outruns_a_hang_up_at_an_old_process_that_handed_nothing_to_the_new_one`, which fails with the program of a999a71e.
