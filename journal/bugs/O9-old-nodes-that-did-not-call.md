# O9. A new controller at a new address shut a running cluster of 0.1.0 out of its etcd

Area: control. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** A new controller started at an address that the old nodes did not list. It led, and wrote version 2, so the old controller never led again.

**Cause.** The guard only waited for old nodes to call.

**Fix.** It also dials every address that etcd lists. The handshake tells their release.

**Test.** `FirstRelease.AControllerFindsOldNodesThatDoNotCallIt`.

**Cost.** One dial for each node, only while etcd is still that of 0.1.0. Nothing else was tried.
