# C31. One ignored `-ASK` left a connection with `-MOVED` to a removed node, for good

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients. It came with the fix of [W14](W14-a-void-ask-returned-behind-a-later-one.md), and was never released.

**How it showed.** A client got two `-ASK`s for a slot and answered one. The slot left and returned again, and the owner then redirected it to the node that had been removed, for as long as the connection lasted.

**Cause.** A redirect is kept while an `-ASK` from before it is out, and the connection is closed if that is ignored. But the node timed only the first `-ASK`, and began again only when it gave another, which it no longer did.

**Fix.** When those that were timed have returned, the time begins at once for those that are still out. So some `-ASK` is being timed whenever any is open.

**Test.** `Ordering.AnAskThatIsIgnoredBehindOneThatWasAnsweredKeepsNoRedirectForGood`. The case above, whose client calls itself node-redis, now ends with the close.

**Cost.** None that we know of. ioredis and node-redis are closed only after the 30 s of [W32](W32-a-busy-program-was-closed-after-a-resize.md). Nothing else was tried.
