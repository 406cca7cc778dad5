# GATE13: One client's unread replies slow the others' writes

Area: gateway. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** A client wrote 60,000 keys and left large replies unread. The median write of another connection rose from 0.6 to 5.2 ms.

**Cause.** The stalled writer's doubt covers nearly all slots. Each write of the same sender asks about it, and the answer waits for a timer of 5 ms.

**A fix, not yet tried.** Wake the doubted session when it is asked.

**Test.** `test_unread_replies_do_not_slow_other_clients` in `tests/known/test_gateway_clients.py`.
