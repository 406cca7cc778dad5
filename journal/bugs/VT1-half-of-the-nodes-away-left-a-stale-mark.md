# VT1: With half of the nodes away, a stale mark let an outdated node in

Area: security. Kind: bug. State: fixed.

**Found by** a tester (a model) who tried to break the [vetting of users](../key-vetting.md), on real processes.

**How it showed.** Of two write nodes and two backups, one was dead and one frozen while the users changed. The frozen one woke and got shards, and a removed user read 152 of 300 keys.

**Cause.** Its mark of having been vetted was cleared only by a majority, and two of four are none.

**Fix.** A mark counts only while it names the users that the most nodes have now.

**Test.** `SkippedNode.OneThatWakesIsHeldThoughHalfOfTheNodesWereAway`.
