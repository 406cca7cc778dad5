# D11. When every node died at once, old images lost writes with no refusal

Area: log. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of [D8](D8-an-old-image-and-a-lost-disk.md).

**How it showed.** Every node was killed, the controller was restarted 40 s later, and the nodes came back on old images. All shards served old values. With one node left up, or the same leader, they refused.

**Cause.** The leader wrote a shard's commit position to etcd when it found the owner down. A leader that hears nobody finds nobody down, on purpose, since the fault may be its own.

**Fix.** It writes the position also when no member of the log reports. Writing it for any silent owner broke the rule that a node which is cut from the leader alone changes nothing.

**Test.** `BothOnImages.StopItUnderALaterLeaderThoughNoNodeWasLeftToSayThatTheyDied`.

**Cost.** One write to etcd for each busy shard whose members all fall silent.
