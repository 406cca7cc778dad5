# CR1. A new cluster asked for `confirm-nodes`

Area: control. Kind: bug. State: fixed.

**Found by** a run of `tercet local up` on a very busy machine. It was seen once. A seed of the simulator then showed the same, with a power cut 95 ms after the creation.

**Cause.** The leader wrote the new cluster to etcd, and made its keepsake only after the answer. If its term ended in between, the next one found a cluster that no controller remembered, and [rightly waited](KN4-a-blank-control-plane-guessed.md).

**Fix.** It stores the keepsake before it asks etcd. One for a cluster that etcd never got is replaced by the next creation.

**Limit.** It waits only 1.5 s for its disk. A controller whose disk hangs, and which is then killed, still asks. No data exists then, so empty the folders and start again.

**Cost.** None. **Test.** `Creation.NeedsNoOperatorIfTheTermEndsBeforeEtcdHasAnswered`, which failed before.
