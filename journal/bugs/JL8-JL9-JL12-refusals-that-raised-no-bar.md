# JL8, JL9, JL12. Three kinds of refusal raised no bar

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.** They are of the kind of [V5](V5-writes-passed-refusals.md).

**JL8.** A client that reads nothing for long has its commands dropped. That ended once the errors were with the kernel, and 500 writes then passed refusals that had not been read. The last such error now raises a bar on every slot.

**JL9.** At a promotion, the rest of a pipeline passed its writes that had got `-READONLY`. Nodes send that and `-LOADING` as plain replies. The gateway now takes them for final refusals by their code, which fails the lane's writes, spares its reads and raises a bar. Nodes are unchanged, so this also holds before they are upgraded.

**JL12.** For the same reason, each round trip answered one write of a lane and sent all the others again: 4,000 took 14 s.

That bar lingers for 250 ms like any other. For a while it did not, so that a write just after a promotion would work. But a write that a library still held could then pass the refused one as the cluster opened.
`test_a_write_that_a_library_still_held_does_not_pass_a_refusal_as_the_cluster_opens` shows that with the program of a999a71e.

**Cost.** A connection's writes to a slot get the old error for 250 ms after its last such refusal, though the cluster has opened. A client that writes to a closed cluster with no pause at all is now and then told that a write was left out.

**Tests.** `GatewayBars.NoWritePassesOneThatWasDropped*`, `test_no_write_passes_one_that_a_demoted_cluster_refused`.

**Seen to fail** at a999a71e in a build in which dropped commands raise no bar (the first test).
