# OP2. After the loss of etcd, a purge passed over a node that was down

Area: security. Kind: bug. State: fixed.

**Found by** a model acting as tester. The purge spoke of "all 6 nodes". The seventh, which nobody had removed, still had the deleted values.

**Cause.** The controllers' folders list nodes with no address, so the node came back as a placeholder. Placeholders were dropped once no shard needed them.

**Fix.** Only a nameless one is dropped: it is known from an old epoch alone, and the controllers' list lacks it because it was removed. A listed node stays until `tercet remove`, as it does when etcd is whole, and a purge waits for it and names it.

**Cost.** After a loss of etcd, dead nodes must be removed by hand.

**What is left.** If the controllers' folders are lost with etcd, nothing remembers a node that is down.

**Test.** `Purge.WaitsForANodeThatWasDownWhenEtcdWasLost`.

**Seen to fail** in a build that drops every placeholder.
