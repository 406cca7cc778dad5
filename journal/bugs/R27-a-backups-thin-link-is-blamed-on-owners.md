# R27. A backup's thin link cost sound write nodes their shards

Area: control. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. One of three backups got 10 Mbit/s, under 15,000 writes/s, and went down and up for 40 s. In
each run a sound write node fell from 21 shards to between 0 and 9 for some seconds, with no ailment in status.

**Cause.** A broken link counts against both ends, and repair took the cheapest way around it. A new owner copies no files,
so that was always to move the owner. A thin link breaks towards one peer after another, and each in turn lost its shards.
A merge node's link did the same.

**Fix.** The controller weighs the two ends (`Assessor::Suspicion`). One that is named sick is more suspect than one that in the last
minute was down or had broken links to two others, and that one more than one that has just taken over 50 ms to answer the leader's probe. An owner that is less suspect than
every node that it can't reach keeps each shard that can be staffed around them with no loss of a vote or of its merger
(`Repairer::CanStay`). The other end loses the duty. Between equals the owner moves as before, which is right for a single cut cable.

**What failed.** The first version did not time probes. On real processes one link broke in the first second, before the backup's vitals
showed anything, and that owner lost all 21 shards. The leader now probes both ends of a link before it calls it broken.

**Rejected.** Hiding the broken link from placement at the sound end. A member that the owner can't reach would then have counted as a vote.

**Test.** The three tests of `BadLink`, each for a backup and a merge node.

**Cost.** Files move off the suspect holder where an owner used to move, which is more copying. There is one more probe for each link that breaks.
