# OUT2: A refused demotion closed most shards

Area: security. Kind: bug. State: fixed.

**Found by** a tester (a model), on real processes.

**How it showed.** One write node lacked a new admin key. `demote` with that key failed, yet 201 of 300 writes were then refused, and status said `Healthy`.

**Cause.** Each command first asks every shard for its state, but owners answered that on the secret alone. So the first refusal came beside the other shards' changes.

**Fix.** Owners demand the key for that question too, and the command has the leader accept it before that. So `demote`, `promote` and `restore` change nothing unless all agree.
A key can still be removed, or a shard move, between the question and the change. A command that fails then says that some shards may have changed, and status names a cluster of which only some shards take writes.

**Tests.** `SiteOrders.*`, which lets each write node differ for each order, and `Promotion.ADemotionThatStopsHalfWay*`.

**Cost.** Status may name that trouble for a moment during any switch.
