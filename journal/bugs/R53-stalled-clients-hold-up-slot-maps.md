# R53. Clients that stall on their slot map hold up the others

**Still open.** No fix has been tried.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. 400 clients asked one node for a map of 163 kB, and did not read it. The next client waited
5.7 s for its map, against 0.06 s when they do read. That passes stock clients' timeouts.

**Cause.** A map holds its place for 100 ms, even if the client's window is shut and nothing is on the wire
(`src/resp/session.cc`).

**A way to fix it.** Give the place up as soon as the window is shut.

**Test.** `test_clients_that_do_not_read_their_slot_map_hold_nobody_else_up`, in `tests/known/test_slow_readers.py`. It
is expected to fail.
