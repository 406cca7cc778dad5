# JC5. A plain salvage said that shards go on, and then waited for a hung disk

**Found by** a model testing the core.

**How it showed.** A backup's file system hung, and a write node restarted within 2 s. Status advised `tercet salvage`, which said "4 shards go on" and freed none, however often it ran.

**Cause.** A salvage waits for every party that is up, since an operator gives up what is gone and not what is slow. But a seal is answered only after a sync, so this party could never answer. Status went on giving the first advice.

**Fix.** After 2 s, a plain salvage goes on without a party that the controller has found unable to work. It assumes no more than if that node were down, and the node sets aside whatever else it turns out to have.
While it waits for any other party, status now names that node, and says to mend the link or stop it.

A salvage that accepts a loss still waits for such a member, and says so, as that disk may have the only copy. Nor does `trust_disks` go on without it.

**Test.** `SalvageBesideAHungDisk.APlainOneGoesOnWithoutThatMember`.
