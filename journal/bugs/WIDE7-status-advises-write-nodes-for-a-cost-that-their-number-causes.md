# WIDE7: Status advises write nodes for a cost that their number causes

Area: control. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** With 48 write nodes on two cores, at a median of about 60 ms, status advised 67. Four took the same load on those cores at 9 ms.

**Cause.** `CountWriteNodes` adds up the loops' busy time, which includes beats and waits for a core.

**A fix, not yet tried.** Advise by the CPU time that writes take.

**Test.** `test_status_advises_no_write_nodes_for_the_cost_of_their_number` in `tests/known/test_wide.py`.
