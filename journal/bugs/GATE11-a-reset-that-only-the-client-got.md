# GATE11. A reset that only the client got let repeats run

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model).

**How it showed.** A firewall forgot one connection. ioredis ran 5 to 9 `INCR`s twice, and a transaction ran without its
watch.

**Cause.** The gateway still had the old connection when the repeat came, 50 ms later, and needed 200 to 400 ms to miss
an acknowledgement. It never looked at an idle one.

**Fix.** `RemoteCallers`: a new remote connection's first write, and its first transaction with no watch, wait for a
packet on each older connection that they may continue. A keepalive draws one. After 1.5 s of silence, that connection
is fenced. See [exact repeats](../exact-repeats.md).

**Test.** `test_a_connection_that_only_its_client_has_lost*`.

**Cost.** Such a write may wait for a delayed acknowledgement, or up to a second for a probe. Connections at an older
process of the gateway are not asked, nor more than the 128 that have been silent longest.
