# W3e. A walk missed keys when a removed node's address was used again

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing the answers of a real cluster.

**How it showed.** A node with another name started at the address of the one that was still to be walked. The walk missed 50 of 400 keys.

**Cause.** The former node's address was looked up in a map that no longer had it.

**Fix.** [One rule for all walks](W3a-a-walk-missed-keys.md), with its cost. The new process lists every shard that is past its first epoch.

**Test.** `Walks.AnotherNodeTakesTheAddressOfOneThatWasStillToBeWalked`; `ShardElsewhere.IsListedByAWalkThatAnotherProcessBegan`.
