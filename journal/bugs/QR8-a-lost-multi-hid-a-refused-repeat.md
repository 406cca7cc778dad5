# QR8. A lost `MULTI` hid that a repeat was refused

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model) who read the fix of [QR5](QR5-a-second-loss-forgets-the-first.md).

**How it showed.** As QR5, on real processes, if the first connection is lost inside a `MULTI`. The third attempt counts again.
With no `MULTI` it is refused.

**Cause.** That loss raises two fences, and the one for the `MULTI` takes the blame for each refusal. The connection noted that
it was a repeat only if a fence for writes was blamed, so its own loss revived nothing.

**Fix.** The check notes which fence has the write's mark, whichever is blamed.

**Test.** `GatewaySlowRepeats.AThirdAttemptIsKnownThoughALostMultiRefusedTheSecond`.

The same after a gateway's crash is [CRQ1](CRQ1-a-second-loss-forgets-a-crash.md).
