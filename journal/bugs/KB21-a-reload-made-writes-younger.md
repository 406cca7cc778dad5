# KB21. A reload made writes younger

Area: gateway. Kind: bug. State: fixed.

**Found by** a model that checked a record of clients' requests.

**How it showed.** A quarantine covered writes that were 14 s old, where the manual said 10.

**Cause.** A hand-over lost their ages.

**Fix.** The `Trail` has them. See [exact repeats](../exact-repeats.md).

**Test.** `ReloadsDoNotMakeAWriteYounger`.

**Cost.** None.
