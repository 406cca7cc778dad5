# RL6. Many open files slow the search for a sender

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed in part.** It is a cost of the fix of [GJ3](GJ3-a-child-passed-for-the-sender.md), and causes no wrong answer.

**How it showed.** Idle programs of the clients' account held 100,000 descriptors. A program was connected over TCP for 1 s, and exited inside `MULTI`. Another program's write to that slot got `-UNCERTAIN`.
If the first had lived longer, the other's write only waited.

**Cause.** The search for a socket's holders reads every descriptor of the account. Until it ends, the sender is the whole account in its cgroup, and a write that meets another program's fence waits.

**Fix.** The search reads each link relative to its open folder. That takes 3.3 µs, where whole paths took 8 to 12. The tester's case, run twice with each program in turn on a busy machine:

| | Before | After |
|---|---|---|
| The other program was refused | 5 of 6 | 0 of 6 |
| A write that ran had waited | 0.8 to 1.4 s | 0.35 to 0.85 s |

**What is left.** The time still grows with the account's descriptors, and 400,000 bring the refusal back. A Unix socket needs no search.

**Set aside, by reasoning.** Each way to end the search early can miss a holder, and then a repeat runs.

| Way | What it misses |
|---|---|
| Skip processes older than the first holder | The maker, which is older than its child. That is GJ3 |
| Skip those older than the socket, once one of them holds it | The kernel does not tell a socket's age, and it may have been made long before it was connected |
| Look on only among a holder's ancestors | The maker of a socket that an orphan holds |
| Look on only at the same descriptor number | A socket that the child got as its standard input |

To remember the sockets of processes that have not run would help only with idle ones.

**Test.** `test_a_program_is_told_from_another_though_their_account*` is the expected failure of what is left, and passes without the idle programs. No test holds the gain in time; `test_a_child_that_inherits_a_socket*` covers the search.

**Since 0.6.0.** The search is gone, and this bug with it. A fence covers only keys, so the sender may be the whole account in its cgroup. See [the fence by key](../fence-by-key.md).
