# HW9. With `--wal-dir`, a dead data disk passed for healthy

Area: log. Kind: bug. State: fixed.

**Found by** a model acting as tester of hardware faults.

**How it showed.** An idle backup's data disk failed. Its deep files had one copy left, and after 80 s status was still healthy.

**Cause.** When the log got a disk of its own, the node's probe moved with it.

**Fix.** Such a node probes both disks. The data disk's probe runs among the copies, so that it never holds the log up. It is not timed, since it may queue there; a hang shows like that of any other call, after 15 s.

**Test.** `test_an_idle_node_probes_its_data_disk_too`.

**Cost.** Two more small syncs a second, only with `--wal-dir`.
