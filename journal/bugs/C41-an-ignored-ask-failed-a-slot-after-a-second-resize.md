# C41. After a second resize, every command of a slot failed for up to 30 s

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the clients. It came with the fix of [W32](W32-a-busy-program-was-closed-after-a-resize.md), and was never released.

**How it showed.** One `execAsPipeline()` of node-redis got `-ASK`, and the slot left and returned again. Every plain write to it then failed with "Too many Cluster redirections", 801 times in 25 s.

**Cause.** A redirect is kept while an `-ASK` from before it is out ([W14](W14-a-void-ask-returned-behind-a-later-one.md)), here to a node that had been removed. Only the close ends that, and it now came after 30 s.

**Fix.** Once node-redis gets such a redirect for a slot that this node serves, the old limit of 1 s holds for that `-ASK`. Its calls are failing by then, so patience gains nothing. A late answer calls the close off.

**Tests.** `IgnoredAsk.NodeRedisIsSoonClosedIfItIsRedirectedFromASlotThatIsBackAgain`, `ButNotWhileTheSlotIsAway`, `IoredisKeepsAllOfItsTime` and `test_plain_commands_are_served_after_a_second_resize`. The case above passes, and so do those of W32.

**Cost.** The slot's calls still fail for up to 2 s. A node-redis that is so busy that a slot leaves and returns before it answers an `-ASK` is closed too. ioredis keeps its 30 s, as in [C40](C40-later-answers-hid-an-ignored-ask.md).

**What we set aside.** Forgetting the `-ASK` with no close. If its answer came after all, it would pass ahead of an earlier write, which is W14 again.
