# R43. A container's restart while etcd is lost stops its host's other nodes

**Still open.** No fix has been tried.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed** in 0.2.0. Each host ran three containers. etcd lost its data, and one container restarted and reported
first. The two others of its host exited with "it shares a kernel with merge-1".

**Cause.** `CorrectMachine` (`src/control/nodes/machines.cc`) takes any listed node of the kernel as the model, and
refuses those that were placed under another name for the machine.

**A way to fix it.** Keep the machine and the boot id in the data folder, or hold new processes back until a rebuild has
heard the running ones.

**Test.** `test_a_running_container_outlasts_the_loss_of_etcd`, in `tests/known/test_control_plane.py`. It is expected
to fail.
