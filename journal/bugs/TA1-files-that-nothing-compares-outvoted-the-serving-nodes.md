# TA1: Files that nothing compares outvoted the serving nodes

Area: security. Kind: bug. State: fixed.

**Found by** a tester (a model) who tried to break a fix, on real processes. No release had it in this form.

**How it showed.** The users file was changed only on the nodes that serve clients, while one was down. That one was let in when it returned, and a sound node that restarted was held.

**Cause.** Controllers and merge nodes voted with their whole files, though status compares only their users who may see status.

**Fix.** Only nodes that serve clients vote. The others break a tie.

**Test.** `SkippedNode.ProcessesThatServeNoClientsOutvoteNoneThatDo`.
