# JC9. After a crash of all nodes, one broken link left shards stuck

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** The link between two of three write nodes was broken, and all nodes were killed and started. In 2 of 8 runs some shards then waited for a write node that was up, and a salvage freed none.

**Cause.** A proposal that is made before the broken link is known again can name both nodes. Every later proposal must seal that one too, but the controller picks an owner only by its links to the active epoch's nodes.
The tester read that from the code. The real runs were not traced, but a script of those steps sticks in the same way.

**Fix.** That of [X24](X24-an-owner-that-could-not-reach-a-holder.md): the owner seals such a party through the leader. The tester's case then passed 8 runs of 8.

**Test.** `RestartBesideBrokenLinks.ProposalsAcrossTheLinkHoldNoShardUp`.
