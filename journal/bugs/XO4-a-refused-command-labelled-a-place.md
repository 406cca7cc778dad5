# XO4: A command with no admin key labelled a place

Area: security. Kind: bug. State: fixed.

**Found by** a model that read the code, and then reproduced. **Fixed.**

**How it showed.** `archive start` and `snapshot create` were refused for want of an admin key, but had made the folder and written the cluster's label. No other cluster could then use that place.

**Cause.** The order names the label, so the label came first, after only a look at the status.

**Fix.** That look is marked as an order, so the controller checks the key. A controller of 0.4.0 ignores the mark, and has no keys.

**Cost.** One field at the end of `AdminRequest`. An order that is refused for another reason, such as an archive that is on elsewhere, still leaves its label.

**Test.** `test_what_a_node_is_given_allows_looks_and_no_order`, which fails with the program of bcb0746b.
