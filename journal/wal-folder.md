# A device for the log

Area: log. Kind: decision. State: current.

**Problem.** A device has one queue, so a sync waits for all that is ahead of it. A probe's sync of 64 KiB took at most 14 ms alone, 431 ms behind 768 MB of write-back, and 148 ms behind the removal of that file.
Every write waits for two such syncs. One could mount a device at `log/`, but the node then watched the wrong device's room, kept its reserve there, and could not set a segment aside. A start without the mount counted as damage.

| Option | For | Against |
|---|---|---|
| A symbolic link at `log` | No code | The same faults. A copy of the data folder would also write into the original's log. |
| Record the path in `node/identity`, and follow it | No flag to forget | The same danger for copies. Release 0.3.0 would ignore it, and start with no log. |
| A pair of folders (chosen) | Every mix-up stops the start before anything is written | The flag must always be given, and a lost device takes an operator's step |

`log` becomes a file, so release 0.3.0 stops too, with "Not a directory". The move copies and syncs the segments, and then exchanges the two names in one call. A crash before that leaves the old log in charge.

The end mark and the disk's probe moved with the log. The log's thread writes both, so on the data disk they would have held it up after all. The list of segments stays in the data folder, and so still notices a WAL folder that has gone back by over a second.
The data disk then has no probe of its own. Its calls are still watched for hangs and errors, but it is not compared with other nodes' disks for speed.

We had one device, so the gain in p99 is not measured.

**One config file for several nodes.** The packaged units share one, and the runbook said to put `wal_dir` in it. No data is lost by that: the first node takes the folder, and the others stop at its lock or its `pair`, with their own logs whole.
But they stop only at their next start. So the runbook now gives the flag to one unit, and the refusal names this cause. `test_nodes_that_share_a_config_file_never_share_its_wal_dir` checks both refusals.
