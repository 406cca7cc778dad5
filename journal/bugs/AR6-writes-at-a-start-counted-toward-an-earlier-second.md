# AR6: The first writes after a start counted toward an earlier second

Area: archive. Kind: bug. State: fixed.

**Found by** a seed of `ArchiveSeeds`, when another fix redrew it. **Fixed.**

**How it showed.** After a power cut of the whole cluster, a second had a write that was sent 1.13 s after it. The promise is 2 s, but the seeds demand one.

**Cause.** An owner took writes while its clock still waited for the other machines' first answers. Such writes count toward the last known second, or make a hole if the next is over 2 s later.

**Fix.** With the archive on, writes wait for those answers, as they already did after a pause.

The time can stay in doubt for longer, while a machine is waited for. Writes don't wait for that, and we saw one count toward a second 1.2 s before it. That is within the promise, but a seed that draws it will fail.

**Other ways.** A limit of 1 s would have met the seeds' demand with more holes.

**Cost.** Up to 1.1 s more before the first write, if the whole cluster starts and a machine is silent.

**Test.** `ArchiveRestart.OfAllButOneMachine*`.
