# U2. A failover takes a write node's debt past its limit

Area: speed. Kind: bug. State: fixed in part.

**Still open in part.** Deletions are fixed. The debt still passes the limit, and no fix can keep all three promises that meet here.

**Found by** a model testing a cluster of 4,096 shards under the rollout mix.

**How it showed** in 0.2.0. With the merge nodes frozen and writes being refused, one write node died. The others took
over its debt: 112% of the limit with three write nodes, and 169% with two. They then took no write and no deletion
until merging resumed. Nothing was lost.

**Cause.** Debt is held at 75% of the limit, which leaves no room for the share that a failover adds. Deletions were taken only up to a sixteenth past the limit, whoever had run the debt up.
That is the worse half: if the merge nodes wait for room, only deletions can get them going again.

**Fix.** An owner counts what it gains by taking a shard over and replaying it. As far as that lies past the limit, the deletions' sixteenth begins above it, and it shrinks as the debt drains (`Budget::Inherit`).

**Why the rest has no fix.** Writers notice nothing up to 70% of the limit; a dead node's shards fail over; debt stays within the limit. Let two write nodes each reach 70% with no merge node, and let one die. Its writes are acknowledged, and nothing can take them over but the survivor, which then has 140%.
So one of the three must go. Braking at half the limit gives up the first in every surge, and with three nodes a second death passes the limit all the same. Refusing the failover stops reads. Leaving inherited debt out of the figure would only hide it.
Passing the limit costs the least: the survivor had that log on its disk already, as a standby, and adds only the tops.

**Test.** `InheritedDebt.PastTheLimitLeavesDeletionsTheirShareAndNoMore`. `test_debt_stays_within_its_limit_when_a_write_node_dies`, in `tests/known/test_surge.py`, is still expected to fail.

**Cost.** Each takeover past the limit, a restart included, gives deletions a new sixteenth.
