# X24. After a restart, shards waited for a holder that only their proposed owner could not reach

Area: log. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of [X22](X22-a-slow-holder-was-not-waited-for.md), which caused it.

**How it showed.** Two of three write nodes could not reach one merge node, and every node was restarted. 11 of 32 shards still refused writes 40 s later, with "merge-1 to answer", though the third write node reached everything. With a backup in the merge node's place it was 8 of 32. No data was lost, and a plain salvage freed them.

**Cause.** Since X22, an owner whose members have restarted waits for every holder of the last epoch that is up. The controller did not know that. It counted an owner's links to the holders of the *next* placement, so the owner stayed, swapped the holder out of its proposal, and waited for it for ever. An older mistake of the same kind stranded shards whose unreachable backup was a restarted member: the controller assumed that sealing can do without one member, which is untrue when they have restarted.

**Fix.** When the owner and another member of the active epoch have stopped, the controller prefers, before any other cost, an owner that reaches all of that epoch's members and holders. The existing rule that replaces a proposal whose owner is no longer the best does the rest. What an owner waits for has not changed, so X22's safety stands.

The condition is taken from which processes run, and not from the owner's report that it is stuck. That report goes with the proposal that is replaced, so the shard could have swung back to its first owner.

**Tests.** The three `RestartBesideBrokenLinks.*` fail without the fix. The finder's four cases with real processes pass. So did a one-time sweep of 96 simulated restarts: 1 or 16 shards, 3 or 4 write nodes, 2 or 3 backups, links broken early or late, with and without a restart of the controller.

**Cost.** No change of format or message. After such a restart the shards concerned crowd on the write nodes that reach everyone. Not measured.

**When no write node reaches the holder.** The shard still waited. The holder is awaited only because the leading controller hears it, so the owner now asks through that controller. The answer is the holder's own, and no rule of the epoch change is touched.
The controller relays only the questions of a short list. Its refusal must not pass for the holder's, since that one means "release 0.2.0, nothing to tell", so every failure of a relay is a timeout. A leader of 0.4.0 refuses, and the shard waits as before.
It costs one message. The test is `RestartBesideBrokenLinks.AMergerThatNoWriteNodeReachesIsAskedThroughTheLeader`.

**When no write node reaches a member.** Seals were not relayed, since the owner may need that member's records next. Now both are (`log/replication/relays`), and records go on the bulk lane. The other members then fetch them from the owner.
A seal does change something, and an owner that is itself cut off could end a sound epoch that way. So it is relayed only after 2 s, and only if the active epoch can't commit anyway, or an operator has given it up.

The first version relayed only to nodes that the map called up. But a node that all its peers have lost is called down, though the leader hears it, and that is the very case. So one call a second tries each silent node, and the others follow once it has answered.

**Tests.** `RestartBesideBrokenLinks.AMemberThatNoWriteNodeReachesIsSealedThroughTheLeader` and `SuchAMemberGivesItsLastRecordThroughTheLeader`.

**Cost.** Records may pass through the leading controller's memory. No message is new, and a leader of 0.4.0 refuses as before.

**Seen to fail** at a999a71e in a build in which no seal is relayed (`AMemberThatNoWriteNodeReaches*`).
