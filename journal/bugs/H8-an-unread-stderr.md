# H8. An unread stderr froze the process

Area: control. Kind: bug. State: fixed.

**Found by** a model testing outages of the log and the control plane.

**How it showed.** stderr was a full pipe, as under a hung log collector. The next log line froze the process, so a shared collector could stop every node at once.

**Cause.** `fputs` on the event loop.

**Fix.** `posix/log_sink` writes on a thread of its own, through a queue of a megabyte, and says later how many lines it dropped. The caller waits up to 2 ms for its line if none is ahead of it, so a kill loses
next to nothing. The last message of a process and the message of a broken invariant wait a second at most, since a process that can't exit is never restarted.

**Test.** `Loop.GoesOnWhileNobodyReadsItsLog`, which hangs without the fix.

**Cost.** One more thread, once something is logged.

**Not chosen.** `O_NONBLOCK` does nothing for a file on a hung disk, and changes the descriptor for whoever shares it. `alarm` before the last message would have met the handler that makes `SIGALRM` a clean exit.
