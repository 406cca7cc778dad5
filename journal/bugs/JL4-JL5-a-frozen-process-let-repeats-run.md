# JL4, JL5. A frozen process of a gateway let repeats run at the next

**Found by** a model acting as tester. **Fixed.**

**How it showed.** The old process was frozen as a reload began, and 79 of 144 connections of Ruby's `redis` counted twice (JL4). An old process with TLS was frozen for 14 s, and clients with a timeout of 12 s did (JL5).

**Cause.** A process doubts the senders of a sibling whose note has grown old. One with no TLS wrote no note until a second after it was replaced. And the doubts lapsed after 10 s, on the guess that every library had repeated by then.

**Fix.** Every process writes its note from the moment that it may have company, and the doubts last until it wakes or ends.

**Cost.** A frozen old process keeps its clients' programs from writing until it is woken or killed. **What is left:** the note names the senders of 0.2 s ago, so it lacks a program whose first connection is younger.
The expected failure `test_no_repeat_runs_though_the_old_process_freezes_just_after_a_programs_first_connection` shows this.

**Tests.** `test_an_old_process_that_freezes_before_it_has_handed_over_lets_no_write_run_twice`, `test_an_old_process_that_stands_still_lets_no_write_run_twice`.
