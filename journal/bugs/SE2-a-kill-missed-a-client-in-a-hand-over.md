# SE2. A kill missed a client in a hand-over

Area: gateway. Kind: bug. State: fixed.

**How it showed.** `CLIENT KILL ID` answered 0 during a reload, and the client lived on. A connection keeps its id across a reload, so that is not by design. Of 300 kills that were sent around one reload, 7 and 9 missed, and 7 in release 0.5.0.

**Cause.** A kill in the old process waits for a list from the new one ([TL4](TL4-a-reload-undid-client-kill.md)). A connection that was handed over after that list was made was in neither roster.

**Fix.** The old process trusts no list while it hands over. Such a kill takes about a second more, and gets `-UNCERTAIN` if it has waited for 2.5 s. In four runs, none of 300 missed.

**What remains,** by the code. The same race is open for a connection that moves over a second after the reload, as when its write was stalled, and for the plain connections of a gateway with TLS. No test shows it.

**Test.** `test_a_kill_that_meets_a_reload_finds_its_client`.

## The rest

The first fix guessed that a hand-over takes a second. One rule replaces it: **a connection is always in some process's roster.** The old process lists one that it has handed over until the new one's note says that it has arrived, and a kill that matches it meanwhile is carried out on arrival. If the old process has gone first, the new one trusts no list until its threads have admitted all that came.
A kill now searches its own and the others' connections under one lock, and a killed connection can't depart.

Two counters of departures and arrivals in shared memory would be shorter, but one connection that is lost on the way would stop every later kill. `RostersInAHandOver.*` stops a connection on its way. `test_a_kill_finds_a_client_that_moves_long_after_the_reload` runs real processes, but the race is too narrow for it: the program before the fix passed its one run.
`test_a_kill_finds_a_client_that_has_left_one_process_and_not_reached_the_next` stops one thread of the new process, as a debugger does. The program before the fix answers 0 there.
