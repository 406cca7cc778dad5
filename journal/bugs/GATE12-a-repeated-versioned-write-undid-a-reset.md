# GATE12. A repeated versioned write undid the `SET` behind it

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model).

**How it showed.** A pipeline had `SET ... IFNEWER` and a plain `SET` of one key. Its repeat brought the older value
back.

**Cause.** Versioned writes passed every fence, though they are harmless only while the key keeps its version.

**Fix.** They leave marks too. One enters the fence if a later write of the lost call may have cleared its key's
version. See [exact repeats](../exact-repeats.md).

**Test.** `AVersionedWriteIsFencedOnlyIf*`, and `GatewayLostCalls.*`, which showed it in 10 of 12 seeds of the old code.

**Cost.** A hash and 8 bytes for each versioned write.
