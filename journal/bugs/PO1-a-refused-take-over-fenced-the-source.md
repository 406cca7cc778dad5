# PO1: a take-over with no admin key fenced the source

Area: security. Kind: bug. State: fixed.

**Found by** a model that tested real processes. **Fixed** for `promote`.

**How it showed.** With only the standby's secret, `promote --take-over` exited with "this command needs an admin key". But the source then refused every write, and the standby was still closed.

**Cause.** A write node took every `restore::Inspect` for a look. One with an `ask` is an order, which the follower carries out by writing the fence. Only the command's last step needed the key.

**Fix.** An `Inspect` with an `ask` needs the key, so a promotion is refused at its first request. It costs nothing. A write node of an earlier release still lets it pass.

**Test.** `test_a_promotion_with_no_admin_key_leaves_no_fence`, which also covers the planned switch. It fails with the program of a999a71e.

**What is left,** from reading only. `archive start` and `snapshot create` write the cluster's label into an empty place before the controller checks their key. They do so with the caller's own access to that place, and the cluster does not change.
A fix needs a request that only checks the key.
