# H5. A leader that is cut from some nodes keeps its lease

**Still open.** No fix has been tried.

**Found by** a model testing the log and the control plane.

**How it showed** in 0.2.0. The leader of three controllers was cut from the write nodes, or only from the heir, and an
owner died. Its shards were still down after 30 s. A leader that could open no connection blamed every node's
`--advertise`, and never used a new node.

**Cause.** A leader yields only if more nodes miss it than report to it (`src/control/state/election.cc`). Its own
failed dials count only against the nodes (`src/control/nodes/address_check.cc`).

**A way to fix it.** Yield, with backoff, when shards are stuck on nodes that a follower hears, or when most dials fail.
Or let followers relay reports and maps.

**Test.** `test_failover_happens_though_the_leader_is_cut_from_write_nodes` and
`test_a_leader_that_can_open_no_connection_makes_way`, in `tests/known/test_control_plane.py`. They are expected to
fail.
