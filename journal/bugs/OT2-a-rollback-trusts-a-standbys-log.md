# OT2: A rollback trusts the log from when the cluster was a standby

Area: tools. Kind: bug. State: fixed.

**Found by** a tester (a model), in release 0.6.0.

**How it shows.** A second site kept an archive of its own, and was promoted after a mistake at the first. A rollback there brought back 100 of 100 keys that clients had deleted. If the follower had been away, it also undid 200 of 200 good writes from before `--to`.

**Cause.** A standby logs none of its source's no-ops, and its seconds say when a write arrived, and not when it was made.

**Fix.** `Changes` follows each shard's manifests, and refuses a log in which the shard was a standby, or was being loaded, at any point from `--to` on.

**What it costs.** Such a mistake must be undone by an export and an import. A rollback reads the head of one base for each shard once more.

**Test.** `test_it_refuses_a_period_from_when_the_cluster_was_a_standby`.
