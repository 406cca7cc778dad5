# QR2. A first write waited for an idle connection

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model) of [exact repeats](../exact-repeats.md).

**How it showed.** With no fault, each new remote connection's first `SET` of 2 KB took a second, if an idle connection
of its host had once stored 300 values.

**Cause.** A few hundred writes fill the Bloom filter of one word, so each new connection
[probed](GATE11-a-reset-that-only-the-client-got.md) the idle one.

**Fix.** A remote connection that rests after a large piece shows a copy of its marks, and only an exact match waits.

**Not chosen.** To stop probing after a rest of 5 s. A pipeline that a firewall cuts between two pieces is repeated only
after its library's timeout, and would have run twice.

**Test.** `RemoteCallers.AFirstWriteAwaitsOnlyAPipelineThatHadItInTheLastMinute`.

**Cost.** Up to 32 KiB for such a connection, which `--memory` does not count. One with over 4,096 marks still has only
the word, and causes the wait for a minute. So does any in the first 150 ms of its rest.
