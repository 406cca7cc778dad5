# GJ4. A watched transaction with a large reply aborted needlessly

Area: gateway. Kind: bug. State: fixed.

**Found by** a model reading the code, and then shown in the simulator. **Fixed.**

**How it showed.** `EXEC` gave nil though nobody had written its key.

**Cause.** A transaction whose reply lacks room at the gateway is left undone, and sent again. Its first run had ended the watch, which then lasted only until the node's next tick.

**Fix.** An ended watch lasts for 15 s, which is more than a gateway's usual deadline. When the table is full, all such watches go first.

**Cost.** Watches of keys that their transaction did not write stay in the table for longer. Its bound is the same.

**No applied transaction was said to have aborted.** A run that lacks room changes nothing and has no receipt. One that is applied has a receipt, which is looked for before the watch is.

**Tests.** `Watch.OutlastsSuchARepeatThatComesSecondsLater` fails with the old `watches.cc`. `Watch.ATransactionThatEndedIt*` holds the last point, and passed before too.
