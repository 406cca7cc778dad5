# QR1. A busy ioredis program counted twice

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model) of [exact repeats](../exact-repeats.md).

**How it showed.** A program in a container issued writes for 9 s without yielding. After a stop of the gateway, or
`CLIENT KILL`, 89 to 119 of 450 counters had doubled. 0.6.0 doubled none.

**Cause.** Marks of a library that shares its connection were kept for 5 s, as it was taken to read while it writes.
Node.js reads only when its loop turns.

**Fix.** A remote ioredis keeps its marks for the same minute as any other library.

**Test.** `ARemoteIoredisMayLackTheRepliesOfAllThatItsBusyProgramSent`.

**Cost.** After such a connection is lost, writes that equal any of its last minute are refused for ten seconds.
