# SC1, SC2. A gateway that has lost its folder can miss a crash, or see one that does not concern it

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a model acting as tester. [The design](../a-new-folder.md) says what was tried, and `tests/known/test_sidecars.py` shows both.

**SC1, a repeat runs.** A folder that returns to an earlier state in place is believed. A gateway on loopback is matched only by its port and network namespace, so one that a proxy finds elsewhere is a stranger. Nodes know no gateway of 0.5.0, and forget any after 15 minutes.

**SC2, writes are refused for 10 s.** Nothing tells the nodes that a crash has been fenced, so it counts at each start for 15 minutes. A gateway can tell of its stop only on an open link, which needs a login. And nodes save only the gateways that run, so after a restart of all, one node's stale word counts.

**Later,** [every start asks the nodes](../every-start-asks.md). That ended SC1, and the first case of SC2. The rest is a known issue.
