# JL4, JL5. A frozen process of a gateway let repeats run at the next

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** The old process was frozen as a reload began, and 79 of 144 connections of Ruby's `redis` counted twice (JL4). An old process with TLS was frozen for 14 s, and clients with a timeout of 12 s did (JL5).

**Cause.** A process doubts the senders of a sibling whose note has grown old. One with no TLS wrote no note until a second after it was replaced. And the doubts lapsed after 10 s, on the guess that every library had repeated by then.

**Fix.** Every process writes its note from the moment that it may have company, and the doubts last until it wakes or ends.

**The rest.** The note named the senders of 0.2 s ago, so it lacked a program whose first connection was younger. Now a process marks its note as partial before any thread gets a new connection, until all are listed.
If one stands still with a note that is partial, half written or too long for the table, every sender is in doubt. A doubt holds for all of a program's users, since a connection may have logged in anew. Only the partial note has a test.

**Cost.** A frozen process keeps its clients' programs from writing until it is woken or killed, and all programs if it froze within about 0.4 s of taking a connection.

**Tests.** `test_no_repeat_runs_though_the_old_process_freezes_just_after_a_programs_first_connection`, which fails with the program of a999a71e;
`test_an_old_process_that_freezes_before_it_has_handed_over_lets_no_write_run_twice`, `test_an_old_process_that_stands_still_lets_no_write_run_twice`.
