# TL4. A reload undid `CLIENT KILL`

**Found by** a model acting as tester. A connection that was killed within a second before a reload went on in the new process.

**Cause.** An idle connection noticed the kill only at its next tick, and was handed over first.

**Fix.** A killed connection closes, and is never handed over.

**TLS connections** stay with the old process, where the new one could neither list nor kill them. Now each process writes its connections, and those of others that it wants killed, into its marker in `--data` five times a second.
`CLIENT KILL` is answered once the other process has done that, and gets `-UNCERTAIN` at the deadline if it has not. Closing those connections at a reload would have been simpler, but a reload promises no error.

A process with no TLS does so too if it still has connections a second after it was replaced, as it has while a write is uncertain (GG3). A client that has connected to another process within the last 0.4 s may still be missed (GG6).

**Cost.** Such a kill takes about half a second. A process of 0.4.0 writes no list.

**Tests.** `Keyrings.ATakeOverDoesNotUndoAKill`, `test_a_tls_client_that_stays_with_the_old_process_can_be_listed_and_killed`.
