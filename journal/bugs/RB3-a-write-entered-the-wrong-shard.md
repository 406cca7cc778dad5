# A write that came before the node's first map entered the wrong shard

Area: gateway. Kind: bug. State: fixed.

**Found by** the sweep, in 2 of 500 seeds with thin links and restarts, before any release. **Fixed.**

**How it showed.** A scan returned one key twice. An acknowledged write had gone into shard 0, where no `GET` of its key looks, so it was lost, and its row could never be overwritten or deleted.

**Cause.** A write node that has had no map for a request's timeout takes clients. With no map, every slot falls in shard 0, and the stage relied on refusing such a write at once.
Then the stage learned to hold writes for up to 20 ms behind a clock check. If the first map arrived in that time and gave the node shard 0, the held writes entered it.

**Fix.** The stage holds nothing while there is no map.

**Test.** `FirstMap.AWriteBehindAClockCheckEntersNoOtherShard`. Our first version passed without the fix, because all its keys were in one slot, where the refusal of the write with a deadline also refuses those behind it.
