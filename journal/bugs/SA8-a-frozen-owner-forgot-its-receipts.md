# SA8: A frozen owner forgot its receipts as it woke

Area: gateway. Kind: bug. State: fixed.

**Found by** a model that tested imports on real processes. **Fixed.**

**How it showed.** Write nodes and backups were frozen for 35 to 45 s during an import. In four of eight runs it stopped with thousands of rows in doubt, though it should wait out a minute.

**Cause.** Receipts are kept for 30 s so that a gateway can ask for them. The freeze counted, though nobody could ask during it.

**Fix.** Receipts age by a clock that advances at most 2 s between two ticks. To keep a receipt longer is always safe.

**Not chosen.** Keeping all for over a minute would double the time for which a dead gateway's receipts can hold up a hand-off or a purge.

**What is left.** If it is the gateway that is out of touch for 30 s, its writes in flight are still uncertain, as docs/receipts.md says, and an import stops and says how to go on.

**Test.** `GatewayReceipts.NodesThatWakeFromALongFreezeStillHaveThem` got `-UNCERTAIN` before the fix.
