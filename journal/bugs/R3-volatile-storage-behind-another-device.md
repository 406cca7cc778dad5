# R3. A node accepted memory as a disk if another device lay in between

Area: control. Kind: bug. State: fixed in part.

**Found by** a model reading the project's records.

**How it showed.** It was reasoned, and not run: a loop device over tmpfs passed for a disk, so a power cut would lose acknowledged writes.

**Cause.** Only the topmost device was looked at.

**Fix.** The check follows sysfs down through partitions, loop devices, RAID and the device mapper, and refuses if any part is in memory. A loop's backing file is judged by its own file system only:
in a container its path is the host's, and following it further can lead back to the same device.

**Assumed.** A disk or hypervisor that lies about syncs answers exactly as an honest one until the power goes, so no program on the machine can tell.

**Test.** `BlockDevices.*`, on folders that look like sysfs. No real loop device was tried. A test that cut the power of disks that had lied, and was expected to fail, went when this became a stated assumption.

**Cost.** None.
