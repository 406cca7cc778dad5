# NC2. A salvage gave up a former member's log across one broken link

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** A write node missed the last epoch, whose members then lost their disks. It was up, but its link to the new owner was broken. `salvage --accept-loss` lost 200 of 200 keys that its log had.

**Cause.** The owner did not wait for a node that was no party to the last epoch if it could not reach it. It decided at the very tick at which its first seal left through the leader.

**The first attempt** only waited for that node, and lost all 200 again. Its answer for the last epoch is what tells the owner of the earlier one, and the owner decided before it had asked about that.

**Fix.** Each able write node and backup that is up must answer for every activated epoch, back to the latest of which anybody has a log.

**Cost.** A salvage waits for such a node while not even the leader can pass a seal to it. Status names it.

**Test.** `FormerMember.GivesASalvageItsLogAcrossABrokenLink`. On real processes the case now keeps all 200.

**Seen to fail** at a999a71e in a build in which a node out of reach need not answer.
