# X25. Working leaders made way for a controller that could not lead

Area: control. Kind: bug. State: fixed.

**Found by** a model that tried to break the fix of [R25](R25-two-machines-and-one-death.md), which caused it.

**How it showed.** The nodes were on two machines, and the third controller ran but could not reach etcd. Both others stepped down for it, so nobody led for 8 s, then 6 s, then 2 s. A machine that died in such a gap left every shard
waiting for `--accept-loss`. A third controller that reached no node won and lost the lead nine times in 49 s.

**Cause.** Any running controller answered the leader's question, and that answer alone made it step down.

**Fix.** A controller answers only while it follows the election in etcd, and once it has reached every node that the leader names.

**Tests.** `TwoMachinesAndAThirdController.KeepTheirLeaderIfTheThirdCannotReach*`, in the simulator. The tester's two cases pass on real processes.

**Cost.** While the lead is exposed, the third controller probes each node once a second.

**What is left.** If it fails just after it has answered, nobody leads for up to 10 s.
