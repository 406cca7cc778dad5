# LOG6: Scans fail while a shard moves to a new process of 0.5.0

Area: scans. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** In 9 of 38 orderly restarts of a write node onto 0.5.0, scans across shards got `-ERR the process that was asked does not serve this request`.

**Cause.** `Gathering::AskVouch` spares an old heir only if it owned a shard at the cut, and `Retry` takes its refusal for a reply that is too large.

**A fix, not yet tried.** Send new messages only by the peer's release.

**Test.** `test_scans_go_on_while_a_write_node_goes_back_a_release` in `tests/known/test_mishaps.py`.
