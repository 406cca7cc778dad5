# R53. Clients that stall on their slot map hold up the others

Area: speed. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. 400 clients asked one node for a map of 163 kB, and did not read it. The next client waited
5.7 s for its map, against 0.06 s when they do read. That passes stock clients' timeouts.

**Cause.** A map holds its place for 100 ms, even if the client's window is shut and nothing is on the wire
(`src/resp/connection/session.cc`).

**Fix.** The bound is for bytes on the wire. So once a map is written, it counts only for as much as the client's window lets through (`Stream::bytes_in_window`), and a
client that has stopped reading counts for nothing. What it has not read counts toward the limit on replies, as for any command.

**What failed.** The first try gave the place up once the kernel had unsent bytes and none in flight. That only brought 5.7 s down to 2.6 s: such a client's kernel delays its last
acknowledgement by 40 ms, which the simulator does not model.

**Test.** `MapStorm.ClientsThatDoNotReadTheirMapGiveTheirPlacesUpAtOnce`.

**Cost.** Two system calls each millisecond, for each of the few maps that are on their way. A client that stalls and then reads gets the rest of its map outside the bound.
