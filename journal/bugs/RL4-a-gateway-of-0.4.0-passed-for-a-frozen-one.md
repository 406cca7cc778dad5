# RL4. A gateway's process of 0.4.0 passed for a frozen one

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. It came from [the fix of JL4](JL4-JL5-a-frozen-process-let-repeats-run.md). **Fixed.**

**How it showed.** A TLS gateway was upgraded by a reload, or taken back. For as long as the process of 0.4.0 ran beside the other, each write there waited 2 s and got `-UNCERTAIN`.

**Cause.** A process keeps a note with a hash in its marker, and one that stays torn puts every sender in doubt. 0.4.0 keeps the cluster's id there.

**Fix.** A marker of exactly 20 digits counts as empty. Such a process raises no fences, so there is nothing to wait for.

**Test.** `test_a_process_of_0_4_0_that_stays*` was refused without the fix.
