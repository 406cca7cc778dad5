# X18. Backups answered `MOVED slot :0`

Area: control. Kind: bug. State: fixed.

**Found by** a model that tried to break the fixes of the control plane. The fix of O23 caused it.

**How it showed.** An owner was down with no heir, and the leader changed. A backup redirected to an empty address, and `redis-cli -c` could not connect.

**Cause.** A new leader now publishes no address for a node that it has not heard, and redirections did not look.

**Fix.** Such a slot gets `-CLUSTERDOWN`, and no detour names such a node.

**Test.** One of `tests/whole/cold_copy_test.cc` expects that error. **Cost.** None.
