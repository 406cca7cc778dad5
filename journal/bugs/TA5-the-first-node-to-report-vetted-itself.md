# TA5: The first serving node to report vetted itself

Area: security. Kind: bug. State: fixed.

**Found by** a tester (a model) who tried to break a fix, on real processes. No release had it in this form.

**How it showed.** After a stop of all nodes, the one with the old users file and the merge nodes came up first. A removed user then read half of the keys.

**Cause.** Merge nodes counted toward "most are heard", and could put up no candidate. Our first fix still counted the last reports of nodes that had fallen silent, which the new test caught.

**Fix.** Vetting takes over half of all listed nodes that serve clients, and only those that are up count.

**Test.** `SkippedNode.NorDoesOneThatIsUpWithTheMergeNodesAlone`.
