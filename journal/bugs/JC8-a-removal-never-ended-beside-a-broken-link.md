# JC8. A removal never ended if the node could not reach one owner

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** The link between two write nodes broke, and the operator removed one of them. Every shard was fully copied, and `remove` stayed at "keeps 128 KiB of 3 shards until other nodes have copied them".

**Cause.** A former member drops its records only on the present owner's word, and asked for it only directly. A former holder did the same for its files. No placement minds the links of a node that it no longer names.

**Fix.** Both ask once more through the leading controller if the owner has been out of reach for 2 s (`CallOrRelay`). The answer is still the owner's own. The holder's question now names who asks, since the answer depends on that.

**Test.** `RemovalBesideABrokenLink.*`, for a write node and a backup.

**Cost.** One field. An owner of 0.4.0 takes the controller for the asker and releases no files, and a leader of 0.4.0 refuses, so such a removal waits as before.

**Seen to fail** at a999a71e in a build in which nothing is asked through the leader.
