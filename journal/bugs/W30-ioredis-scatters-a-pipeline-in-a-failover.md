# W30. A `pipeline()` of ioredis lost its order in a failover, and the older write won

Area: gateway. Kind: bug. State: fixed.

**Ended by the [gateway](../what-clients-see-of-the-gateway.md),** and tested there in `tests/clients/gateway/test_libraries.py`. Since 0.6.0 [nodes refuse this library](../libraries-use-gateways.md), and the allowances and tests below are gone.

**Fixed in part.** For a failover that takes longer than twice `request_timeout`, it is **still open**.

**Found by** a model testing the clients.

**How it showed.** Each of 600 callers awaited `pipeline().set(k, old).set(k, new)`. A write node was killed together with the leading controller. Up to 31 pipelines returned `OK` twice and left `old`, and on a busy machine
5 did after a plain kill. Release 0.2.0 does the same.

**Cause.** ioredis forgets a node whose connection has ended, and sends its pipelines to any other. That answered `-MOVED` to the dead owner. From version 6.1 on, the library then takes the pipeline apart. Each command
finds the owner gone and goes to a random node of its own, so they reach the heir in any order.

**Fix.** A write node does not take such a client's command while it has lost touch with the slot's owner. The pipeline stays whole, and is run or redirected once the map names an heir. The wait only delays input, so it changes no
answer. It lasts twice `request_timeout` at most, once in each silence of that owner, which may be well and only out of this node's reach.

**Tests.** `SilentOwner.*`, and `test_a_pipeline_of_ioredis_keeps_its_order_through_a_slow_failover`, in which 49 pipelines left `old` without the fix. In the case above none of 59,000 did, over two runs of each kill.
`test_a_pipeline_of_ioredis_keeps_its_order_through_a_failover_that_outlasts_the_wait`, in `tests/known`, is expected to fail.

**Cost.** Until the failover ends, and for 3 s at most by default, the later commands of that connection wait too, whatever their slot. Each command of that library has its slot computed twice. Speed was not measured.

**What is left.** A failover that outlasts the wait, as when the only controller is down. A `-MOVED` that leaves just before the node notices the death, or from a node that has no link to that owner. `multi()` and `retryDelayOnFailover: 0` are safe in all of these.

**What we set aside.** `-CLUSTERDOWN` at the end of the wait. With only the link between two nodes broken, the client would never be told of a healthy owner. Giving it only while no controller leads misses the time in which a new leader
prepares the failover, and its fence would close a connection that serves other slots. A longer wait would pass the timeout that the manual advises, after which the library sends its writes again.
