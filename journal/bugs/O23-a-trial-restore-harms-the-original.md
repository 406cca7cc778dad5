# O23. A trial restore of a cold copy leaves the original stuck

**Still open.** No fix has been tried.

**Found by** a model testing the operator's tools.

**How it showed** in 0.2.0. A copy of a stopped cluster, etcd included, was started at other ports beside the original:
its controller and two write nodes first, while the original restarted those two. After the copy had gone, 1 or 2 of the
original's 8 shards waited for `salvage --accept-loss`, with no disk lost. Even with no restart, such a copy's slot map
sent its clients to the original: 998 of 2,000 reads returned the original's newer values, so writes should land there
too. If the copy's controller starts last, both clusters work.

**Cause.** The copy's etcd and maps list the original's addresses, and a link checks only the secret, the cluster's id
and the name. Not traced: while a node of the original is away its twin gets the links, and its seals are remembered.
The original must then fence a proposal that nobody in it can vouch for.

**A way to fix it.** Accept a seal only from a process that the receiver's own map has, and let a controller use a node
only after that process has checked in with it.

**Test.** `test_a_trial_restore_of_a_cold_copy_does_not_harm_the_original`, in `tests/known/test_control_plane.py`. It
is expected to fail.
