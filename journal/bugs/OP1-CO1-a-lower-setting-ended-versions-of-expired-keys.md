# OP1, CO1. Lowering `keep_versions_for` ended the versions of keys that had already expired

Area: time. Kind: bug. State: fixed.

**Found by** two models acting as testers, each on its own. **Fixed.**

**How it showed.** Keys expired under the default of seven days. After one second at `0s`, older `IFNEWER` messages brought back 100 of 100 of them.

**Cause.** An expired key has no deadline of its own for its version. The owner notes now and then which time of day it has reached, and it judged every old note by the present setting.

**Fix.** Each note has its own due time, and they fall due in order. That alone, which both testers proposed, fails at the next failover: notes reach the manifest only once a run
holds an expired key, so the next owner would start over with the lower value. So each manifest also says how long the next owner must keep what its notes leave out,
and a higher setting is put into a manifest at once.

A record of the lowering in the cluster's settings was the other option. It would have held every shard for the old life, even in a new cluster that is being set up.
An owner can see that its shard has no deadlines, and then applies the lower value at once.

**Cost.** One logged time stands for all that is forgotten, so keys that expire after a lowering may keep their versions until the old life is over.
Two fields were added, which older programs may drop. A raise costs each shard a hand-off. At first the raise was lost if the owner died before that and the setting was lowered again.
So owners now report the life in their manifest, and a lowering waits for every shard. It can't be made while a shard is down.

**Tests.** `LoweredKeep.*`.
