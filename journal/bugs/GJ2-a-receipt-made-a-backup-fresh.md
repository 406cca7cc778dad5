# GJ2. A reply from a receipt made a stale backup pass for fresh

Area: gateway. Kind: bug. State: fixed.

**Found by** a model reading the code, and then shown in the simulator. **Fixed.**

**How it showed.** A client with `READONLY LOCAL` lost the reply to a write. The shard failed over, and took a newer write through another gateway. The first gateway then asked the deposed owner, which still had the receipt.
A later local read missed the newer write, though that was acknowledged before its `READONLY LOCAL`.

**Cause.** The gateway took each reply of an owner for proof that the log had come no further when the request was sent. Reads and commits give that proof. A receipt is read with no word from any other node.

**Fix.** A write that is sent again in doubt confirms nothing. **Cost.** One more read may be confirmed with the owner.

**Test.** `GatewayReads.AReceiptOfADeposedOwnerMakesNoBackupFresh`, which reads the old value with the old `router.cc`.
