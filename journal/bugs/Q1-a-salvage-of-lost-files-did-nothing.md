# Q1. A salvage of lost files said that no shard was stuck, and did nothing

Area: control. Kind: bug. State: fixed.

**Found by** running the real-process cases of earlier bugs again after the [lease](../details/lease.md) was added. Those of R4 and H18 failed every time, and passed on 0.3.0. No release had it.

**How it showed.** A deep file was gone from every holder, and status listed its shard as stuck. `tercet salvage --accept-loss` printed "No shard is stuck, so nothing was changed" and exited with 0.
Reads of the shard went on failing, however often it was run. Only `--switched-off` got through.

**Cause.** Such a shard serves while it is stuck. The order marks its epochs as given up, and then waits a moment for the write nodes to take the mark. The mark starts an ordinary new epoch,
whose owner has not yet missed the file. The order took that for a recovery, and dropped the shard. The simulator's harness gives `--switched-off` with every accepted loss, which marks and salvages in one step, and the tests of the lease lost only logs.

**Fix.** An order drops a shard that has recovered only until it has marked it. After that the salvage goes on, which costs a recovered shard nothing: it keeps all that the nodes that are up can give.

**A wrong guess.** The mark's epoch might also become active just after the salvage is given, which ends a waiver. That did not happen in 750 runs with slow disks and slow links, since the leader replaces the proposal at once.
It would leave the shard listed as stuck, and a second salvage would free it.

**Test.** `SalvageOfFilesUnderLeases.GoesThroughThoughItsMarkStartsAnEpochThatHasNotMissedThemYet`.
