# R8. A new node on a rebooted host counted as a second machine beside that host's nodes that were down

Area: control. Kind: bug. State: fixed.

**Found by** a model reading the project's records.

**How it showed.** It was reasoned: after a host of containers reboots, a new node that starts first has a kernel that no listed node has.

**Cause.** Nothing can tie it to its host until another node returns. That is harmless to commits, which need two running processes, but status gave credit for nodes that were down.

**Fix.** None of its own. In [the one count of copies](D2-healthy-with-a-holder-down.md) a node that is down is no copy, and one that returns takes the new node's machine before it is placed.

**Test.** `Containers.ANewNodeOnARebootedHostIsNoSecondCopyBesideItsNodesThatAreDown`.

**Cost.** None.
