# KB7. A stutter hid a longer stall

Area: gateway. Kind: bug. State: fixed.

**Found by** a model that studied tests which fail now and then.

**How it showed.** A gateway that had been frozen ran a departed client's write late, in 4 of 160 provoked runs.

**Cause.** A short stall just after a long one replaced the thread's memory of it.

**Fix.** The [patch](../patches/stalls-hide-no-longer-one.patch) that had lacked a test, in a class of its own. The
provoked runs were not repeated. See [exact repeats](../exact-repeats.md).

**Test.** `GatewayStalls.*`.

**Cost.** None.
