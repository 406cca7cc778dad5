# RC1. A write with no receipt ran after a later one

Area: gateway. Kind: bug. State: fixed.

**Found by** reasoning about [receipts](../receipts.md), and then in the simulator. **Fixed** before any release had it.

**How it shows.** A client pipelines `APPEND k earlier` and `SET k later` through a gateway. The owner has a users file that the others have yet to get, denies the first and applies the second. It dies before its replies arrive.
The next owner finds no receipt for the first and runs it, and answers the second from the log. Both succeed, and the key holds `laterearlier`.

A second form needs no change of rights. In `MULTI`, `SETEX k 0 v`, `GET k`, `EXEC` the only write is malformed. So the gateway takes it for a write and lets later writes follow at once, while the node runs it as a read, with no receipt.
After a lost link its `GET` showed the value of a later `SET`. Its reply also passed the gateway's bound on memory, since each side left that check to the other.

**Cause.** Every refusal by the shard fenced the write's lane. A write that was answered before it reached the shard did not.

**Fix.** A node now looks at what a gateway's write has become, in the one place that all of them pass. Unless it goes to the log or is answered from there, it fences the lane's later writes, and its reply needs room as a read's does.
That also covers a transaction that lacks memory, and a write whose receipt one owner may have forgotten while the next knows that it had none. The cost is one more round trip for the writes behind such an error.

**Not chosen.** A receipt for each rejection would let a user with no right to write fill the log. Inferring the rejection from a later write's receipt would leave the gateway with no error to give.

**Tests.** `Keyrings.AWriteWhoseDenialWasLostDoesNotRunAfterALaterOne`, `GatewayReceipts.ATransactionWhoseOnlyWriteIsMalformedShowsNoLaterWrite` and `GatewayReceipts.ItsReplyNeedsRoomAtTheGatewayLikeAnyOther`.

The sweep missed it because its clients send nothing malformed. `GatewayReplies` does, and knows the one right reply to each command. Without the fence, 10 of its 12 seeds fail. With it, all of 977 passed.
Its first form left the simulator's chaos on to the end, and five seeds in 1,000 then got `-UNCERTAIN`: a write stayed in doubt for over 30 s, and receipts last no longer, whatever the gateway's deadline. The manual now says so.
