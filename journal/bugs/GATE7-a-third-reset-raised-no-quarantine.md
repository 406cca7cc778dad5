# GATE7. A reset by the network could raise no quarantine

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model).

**How it showed.** With resets 6 s apart, the third ran up to 18 `INCR`s of ioredis twice. On the gateway's machine, the
first did.

**Cause.** A reset within 100 ms of a call's start passed for a cancellation, if the client was local or its fences had
an old origin.

**Fix.** A remote reset always raises a fence, and a prompt local one a lenient fence. The chain of origins is gone. A
refusal comes 200 ms late instead, when its program's other calls have ended. See [exact repeats](../exact-repeats.md).

**Test.** `EveryResetOfABusyConnection*` and `CancellationsThatRefusalsCause*`.

**Cost.** A small call that is refused takes 200 ms. Endless resets raise endless fences, each for its own writes.
