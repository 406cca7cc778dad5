# R43. A container's restart while etcd was lost stopped its host's other nodes

Area: control. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed.** Each host ran three containers. etcd lost its data, and one container restarted and reported first. The two others of its host exited with "it shares a kernel with merge-1".

**Cause.** Only etcd knew which name the host counted under. The restarted node offered its own host name, the leader took it as the model, and nodes that are placed can't change their machine.

**Fix.** A node's identity records its machine and the boot id. On the same boot it starts as that machine again, so it agrees with the others whatever etcd knows.

**Test.** `Containers.GoOnRunningWhenOneRestartsWhileEtcdIsLost`. The case on real processes passes.

**Cost.** Two fields at the end of `node/identity`. A host that is renamed keeps its old name as a machine until it reboots.

**Not chosen.** Holding new processes back until the running ones are heard has no end after a stop of the whole cluster, when every process is new.

**What is left.** A container on an empty folder that reports before its host's others, in the seconds in which etcd is rebuilt, still makes them restart.
