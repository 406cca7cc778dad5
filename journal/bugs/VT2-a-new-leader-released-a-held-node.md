# VT2: A new leader released a held node for half a second

Area: security. Kind: bug. State: fixed.

**Found by** a tester (a model) who tried to break the [vetting of users](../key-vetting.md), on real processes.

**How it showed.** In 10 of 30 restarts of the controller, a removed user could log in at a held backup.

**Cause.** When that node reported first, its own file was the usual one.

**Fix.** The node reports the hash with which it was held. Only a majority, or a change of its file, releases it.

**Test.** `SkippedNode.OneThatIsHeldStaysSoWhenANewLeaderHearsItAlone`.
