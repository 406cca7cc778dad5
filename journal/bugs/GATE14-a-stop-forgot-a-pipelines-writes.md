# GATE14. A stop or reloads forgot a pipeline's writes

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model).

**How it showed.** After SIGTERM and a new start, redis-py repeated a slowly arriving pipeline, and 141 of 142 counters
counted twice.

**Cause.** Each adoption offered the start of a torn command to a new tracker as if it were new input, which then passed
for a small new call.

**Fix.** A hand-over carries the whole `Trail`, as a move between threads does, and says how much of the input has been
seen. Such input is never a seam. See [exact repeats](../exact-repeats.md).

**Test.** `GatewayLostCalls.*`, which reloads and stops at any byte. The tester's script then doubled 0 of 392.

**Cost.** A hand-over copies 8 bytes for each remembered write.
