# U2. A failover takes a write node's debt past its limit

**Still open.** No fix has been tried.

**Found by** a model testing a cluster of 4,096 shards under the rollout mix.

**How it showed** in 0.2.0. With the merge nodes frozen and writes being refused, one write node died. The others took
over its debt: 112% of the limit with three write nodes, and 169% with two. They then took no write and no deletion
until merging resumed. Nothing was lost.

**Cause.** `src/roles/write/admission.cc` holds debt at 75%, which leaves no room for the share that a failover adds.

**A way to fix it.** Hold it lower when there are few write nodes: under half with two, and under two thirds with three. That
gives up another promise, that writers notice nothing up to 70% of the limit, and a second death passes the limit all the same.
Refusing the failover would keep both, but would stop reads of the dead node's shards.

**Test.** `test_debt_stays_within_its_limit_when_a_write_node_dies`, in `tests/known/test_surge.py`. It is expected to
fail.
