# WIDE5. Slow owners prolonged a quarantine

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model).

**How it showed.** After an outage, writes stayed refused for half a minute while some owner was mostly slow.

**Cause.** A fence's time stood still while any connection of its sender waited.

**Fix.** It does so only for a connection that holds a watch and has yet to write. A call that began under the fence
stays under it only while it may be the repeat. See [exact repeats](../exact-repeats.md).

**Test.** `GatewayLosesASlowCall.*` and `AClientThatNeverBacksOff*`.

**Cost.** None that is known.
