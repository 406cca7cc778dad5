# HI2. A `WATCH` made slots wait for each other

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** In `SET dead`, `WATCH sound`, `SET other`, the last write took 10 s. A `WATCH` now and then also kept the door from refusing (half of TL10).

**Cause.** `WATCH` ran alone, so that its `EXEC` would know whether it had failed.

**Fix.** It goes in its slot's lane. `EXEC` need not wait at all: if the watch never began, the owner aborts it.

**Cost.** A pipelined `EXEC` behind a failed `WATCH` is refused or aborts, where it ran unguarded.

**Test.** `GatewayWaits.AWatchHoldsUpOnlyItsOwnSlot`.

**Seen to fail** in a build in which `WATCH` holds up its connection.
