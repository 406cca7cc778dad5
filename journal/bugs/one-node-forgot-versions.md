# One write node with its own `keep_versions_for` let stale messages in

Area: time. Kind: bug. State: fixed.

**Found by** a model that deployed clusters as an operator might.

**How it showed.** One write node of three was restarted with `keep_versions_for=0s`. Of 300 deleted keys, 98 then accepted an older message, and status was healthy.

**Cause.** The owner set each deadline by its own flags. The manual asked for the same value on every write node, and nothing checked that.

**Fix.** The setting [belongs to the cluster](../cluster-settings.md). A node's own value is ignored, and `tercet config get` names the node.

**Tests.** `SharedSettings.ANodeWithAValueOfItsOwnAnswersLikeTheOthersAndIsNamed`, and `tests/cli/test_config.py` on real processes.

**What is left.** Until `tercet upgrade`, each node still goes by its own value, as a node of 0.3.0 does.
