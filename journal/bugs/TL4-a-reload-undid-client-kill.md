# TL4. A reload undid `CLIENT KILL`

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a model acting as tester. A connection that was killed within a second before a reload went on in the new process.

**Cause.** An idle connection noticed the kill only at its next tick, and was handed over first.

**Fix.** A killed connection closes, and is never handed over.

**TLS connections** stay with the old process, where the new one could neither list nor kill them. Now each process writes its connections, and those of others that it wants killed, into its marker in `--data` five times a second.
`CLIENT KILL` is answered once the other process has done that, and gets `-UNCERTAIN` at the deadline if it has not. Closing those connections at a reload would have been simpler, but a reload promises no error.

A process with no TLS does so too if it still has connections a second after it was replaced, as it has while a write is uncertain (GG3).

**GG6.** A client that had connected to another process within the last 0.4 s was missed, as was any in the first second of a hand-over. Each list now carries its time, and `CLIENT KILL` first waits for lists that are younger than itself.
If one has not come in 2.5 s, it kills those that it knows of, and answers `-UNCERTAIN`. `CLIENT LIST` does not wait.

**JL2,** which a model acting as tester found. After a reload, idle connections showed as the default user's, and as new, until their next command. So `USER` and `MAXAGE` missed them. Their cards now take both from the state that is handed over.

**Cost.** Such a kill takes about half a second. A process of 0.4.0 writes no list.

**Tests.** `Keyrings.ATakeOverDoesNotUndoAKill`, and the tests that kill in `tests/ops/gateway/test_reloads.py`.
