# LD12. After two plain salvages, a third gave up keys that a holder had

Area: log. Kind: bug. State: fixed.

**Found by** a model reading the code.

**How it showed.** In the simulator, a backup was away through a merge and two plain salvages. The merge's output was lost, and the backup returned with its inputs. After `salvage --accept-loss` the key was gone. With one plain salvage it was kept. It was not tried on real processes.

**Cause.** A manifest remembered only which versions the last salvage had kept. Any earlier tree passed for another history.

**Fix.** It also remembers those of the eight plain salvages before that. One that accepts a loss clears the list. Files that such an old tree does not list are still set aside, since they may hold records that the first salvage cut off.

**Cost.** One field. An owner of 0.4.0 drops it, and the shard then knows what it did before. A holder that misses ten salvages still sets its files aside.

**Test.** `SalvageAfterPlainOnes.*`. Before the fix it passed with one plain salvage, and failed with two and three.
