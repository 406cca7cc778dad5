# GP4. A pool repeats a write at a gateway's other process

Area: gateway. Kind: bug. State: fixed.

**Found by** a model that read the code of the restart. **Fixed.**

**How it showed.** Clients use TLS, so after a restart the old process goes on serving its connections, and a pool has some to each process. One of the two crashes. A library that
sends the unanswered write again on another open connection, as go-redis does, could have it applied twice. This was shown with a plain socket, and not with a library.

**Cause.** Only the newest process looked for crashes: before each new connection, and five times a second. A retry on an open connection was quicker.

**Fix.** Each process holds a robust mutex in a file that all of them map (`cli/gateway/crash_watch.h`). The kernel marks a dead process's mutex before it closes the sockets, and each write
first loads the word of each mutex. Whoever finds a mark sets a shared deadline, and only then clears the mark. This replaced the look before each new connection.

The first idea was to use the memory that a restart hands on. But a start after a crash or a stop is handed nothing, while an old process may still serve, so the two would not have seen each other.
Hence the file. It can't replace the markers: after a reboot its mutexes look held, so a process that finds itself alone empties it.

A stop that runs out of time closes its sockets while it still lives, so it sets the deadline itself before that.

**Test.** `test_a_pool_can_not_repeat_a_write_at_another_process`, in `tests/ops/gateway`, repeats the write as soon as the connection closes, for four kinds of end.
