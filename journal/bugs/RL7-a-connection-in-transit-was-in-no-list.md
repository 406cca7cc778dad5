# RL7. A connection that was being handed over was in no list

Area: gateway. Kind: bug. State: fixed.

**Found by** one failure of `test_no_repeat_runs_though_the_old_process_freezes_just_after_a_programs_first_connection`, on a busy machine.

**How it showed.** A gateway was reloaded, and its old process froze within 0.3 s. A client with 20 MiB of replies unread hung up, and its repeated `INCR` counted twice. With the freeze at a random moment, that happened in 10 of 125 tries.

**Cause.** The new process holds back the senders that a frozen one has listed. That list comes from the threads, and a connection that is on its way to the new process is in none.

**Fix.** While it sends a connection, a process says that its list is partial. None of 113 tries then counted twice.

**Test.** `test_no_repeat_runs_though_the_old_process_freezes_while_it_hands_a_connection_over`.

**Cost.** A process that freezes at that moment holds back every sender's plain writes, until it wakes or ends.
