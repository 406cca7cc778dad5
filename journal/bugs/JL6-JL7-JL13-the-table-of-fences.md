# JL6, JL7, JL13. The table of fences forgot too much, and too little

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

| Id | How it showed | Cause | Fix |
|---|---|---|---|
| JL6 | After 300 connections had stalled for 1 s, an `EXEC` of ioredis ran without its lost watch. | Doubts took the places of fences that were only remembered. | Doubts have places of their own. A sender that finds none free gives up one of its own first. |
| JL7 | The same, after a crash and a later reload. | Only one process knew when the crash had been. | That time is in the shared file. |
| JL13 | 700 short programs fenced another user, and a later burst fenced their slots again. | What found no place held for everybody, and its slots were never cleared. | It joins a fence of its own user and machine. The common place is cleared once it is forgotten. |

**MG1,** which the next tester found, came from the fix of JL7. That time is by the boot clock, so after a reboot every write was refused for as long as the machine had been up. It is now cleared with the file's other times.

**The rest of JL6.** Over 500 senders that lost a connection within ten minutes pushed the oldest memory out. Now a fence that must make way is folded into the most similar one, which then covers the senders, slots and times of both.
So a full table refuses more, and forgets nothing. `ALostWatchIsRememberedHoweverMany*` fails with the old `fences.cc`.

**Cost.** After such a crowd, an innocent connection can have one call on those slots refused. So many users or machines within 10 s fence their slots for all.

**Tests.** `GatewayLosesAConnection.ALostWatchIsRemembered*`, `ARestartDoesNotForget*` and `MoreProgramsThan*`; `Fences.*`.

Both tests of a remembered watch also check that the refused transaction was not applied.

**Seen to fail** at a999a71e in a build in which doubts share the places of fences, or an overflow joins no kin, or the common place is never cleared.
