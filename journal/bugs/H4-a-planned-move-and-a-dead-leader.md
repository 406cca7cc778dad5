# H4. A planned move stops its shard when the leader dies

**Found by** a model testing for outages in the control plane. **Still open:** there was no time for it, and nothing was tried.

**How it shows.** A write node is added, and the only controller dies just after its proposals. Two of eight shards answer `-CLUSTERDOWN` until a controller leads again. Nothing is lost.

**Cause.** The heir has sealed the old owner and opened its log, but only an owner that stays activates its epoch alone.

**What a fix needs.** The heir may activate alone where `Candidate::CertainToBeFound` holds. But the old owner must then redirect to it with no new map, and the heir must serve a shard that its map gives to another.

**Test.** `test_shards_serve_when_the_leader_dies_in_a_planned_move`, in `tests/known/test_control_plane.py`. It is
expected to fail.
