# MG6. A hand-over that ran out of descriptors lost connections, and fenced nobody

Area: gateway. Kind: bug. State: fixed.

**Found by** a model reading the code. **Fixed.**

**How it showed.** The new process had a limit of 128 open files, and the old one 300 clients with a watch each. Those in transit were closed, and a transaction on a new connection then ran with no watch.

**Cause.** The kernel closes a socket that its receiver has no descriptor for. The old process had let go of it, and the new one took the error for the end of the hand-over.

**Fix.** That counts as a crash: writes are refused for ten seconds, and the log names the limit. **Cost:** other programs are refused too.

**Test.** `test_a_connection_that_the_new_process_has_no_descriptor_for_can_not_lose_its_watch_unnoticed`.

**Another lead, which is no bug.** `Positions::Forget` and `Confirm` compare the cached times of different threads. The first is read after a scan's reply has arrived, and the second before its request leaves. So each errs toward asking the owner.
