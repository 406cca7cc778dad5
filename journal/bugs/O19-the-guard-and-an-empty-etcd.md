# O19. With an empty etcd, a new controller shut out a running cluster of 0.1.0

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** Under 0.1.0 etcd was emptied, and the controller restarted on the new program. It rebuilt etcd at version 2, so the old controller could not be put back.

**Cause.** The guard applied only if etcd had a cluster of version 0.

**Fix.** It also applies while etcd has none. A leader that has yet to record a cluster steps down when an old process calls. A rebuild waits 2 s for nodes anyway, so no new wait is needed.

**Test.** `FirstRelease.AControllerRebuildsNoEtcdWhileOldNodesRun`.

**Cost.** None. Making every empty etcd wait out the guard's 2 s was the other way, and would have slowed each new cluster.
