# TL4. A reload undid `CLIENT KILL`

**Found by** a model acting as tester. A connection that was killed within a second before a reload went on in the new process.

**Cause.** An idle connection noticed the kill only at its next tick, and was handed over first.

**Fix.** A killed connection closes, and is never handed over.

**Still open.** TLS connections stay with the old process, and the new one can't list or kill them. Removing the user or its password does close them.

**Test.** `Keyrings.ATakeOverDoesNotUndoAKill`.
