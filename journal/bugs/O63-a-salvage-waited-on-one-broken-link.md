# O63. A salvage waited for good on one broken link, and status blamed lost disks

Area: log. Kind: bug. State: fixed in part.

**Found by** a model testing the runbook's procedures with real processes. Release 0.2.0 did not have it.

**How it showed.** Both holders had lost their disks, and a new, empty merge node could not be reached by one write node. After `salvage --accept-loss`, that node's shards refused writes too, until the link was mended. Status said that too many members had lost their disks, which was false, and named no node. Nothing more was lost.

**Cause.** A salvage asks every merge node and backup that is up, since any of them may have the only copy. Only the owner asked, so any one of its links could stop it. It also waits for every member that is up, while the controller assumed that sealing can do without one: the mistake of [X24](X24-an-owner-that-could-not-reach-a-holder.md) in another place. The owner's report had no case for either wait.

**Fix.** An owner that can't reach a holder asks it through another holder, drawn anew at each attempt. The controller gives a salvage that accepts a loss to an owner that reaches all members, if there is one. While such a salvage waits, status names the nodes that are out of reach and the owner. No node that is up is skipped.

**What was turned down.** Choosing an owner that reaches every holder would not do by itself. The controller learns only of broken links between nodes that share a shard, and the cluster may have no other write node.

**Tests.** The four `SalvageBesideABrokenLink.*` fail without the fix. In one, the holder behind the broken links has the only copy, and the key is kept. The finder's case with real processes passes.

**Cost.** Two new messages, which are sent only in a salvage beside a broken link. They need no new format version: a holder of 0.2.0 refuses them, and the owner tries again 2 s later.

**When no node reaches the holder.** Half of the attempts now go [through the leading controller](X24-an-owner-that-could-not-reach-a-holder.md). The test is `SalvageBesideABrokenLink.AsksAHolderThatNoNodeReachesThroughTheLeader`.

**Limits.** We had reasoned that the shard still waits if no write node reaches all members that are up. In the simulator it took writes a minute after the salvage, both with the two write nodes cut from each other and with both cut from the backup. `SalvageBesideABrokenLink.SealsAMemberThatNoWriteNodeReaches` tests the latter.
