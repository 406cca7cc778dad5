# GP3. The ten seconds after a crash ran out before the cluster answered

Area: gateway. Kind: bug. State: fixed.

**Found by** a model that read the code of the start, before any release had it. **Fixed.**

**How it showed.** A gateway crashed, and its next process could not reach the cluster for ten seconds. An increment that a client had sent at once was then applied, and not refused.

**Cause.** The ten seconds were counted from the start. But a client's input waits unread until a node has checked its login, and a library whose `AUTH` fails keeps its unanswered commands for a later try.

**Fix.** They begin again for as long as the gateway has no answer from the cluster.

**Test.** `test_the_ten_seconds_after_a_crash_begin_when_the_cluster_answers`, in `tests/ops/gateway`.
