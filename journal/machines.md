# Names and machines

Area: control. Kind: decision. State: current.

## A folder keeps its name

In 0.1.0, a `--name` other than the folder's replaced it and cleared the processes that the folder vouched for. The packaged units
build the name from the host name, so a cluster that came back under new host names had six intact disks that counted as lost.

| Option | Outcome |
|---|---|
| Refuse to start | Loses nothing, but the cluster stays down until every unit is edited. |
| Drop `--name` from the units | Mends only the units, and names nodes after addresses, which change too. |
| A random id in the folder, and the name as a label | A replaced disk would be a new node, and the old one would stay listed as down. It also changes every placement of 0.1.0. |
| The folder's name wins, once it has joined or has a log | Chosen. The price is that status keeps the old names. |

Reading the code for other ways to lose an identity found one. A folder vouched for its last 1,024 processes, and systemd restarts
a refused node every 2 s. So 34 minutes with a wrong `--control` pushed out the process that had written the data. The list now keeps
those that a remembered placement names. `Renaming.AThousandStartsWithAWrongFlagForgetNothing` holds that.

## What a machine is

All options were reasoned, and only the last was built.

| Default for `--machine` | What goes wrong |
|---|---|
| The host name, as in 0.1.0 | Each container is a machine, so both copies of a write can be on one disk. |
| `/etc/machine-id` | Containers have none, their image's, or one of their own. Cloned machines share one. |
| The firmware's UUID | Only root can read it. |
| The kernel's boot id | After a reboot or an upgrade, the nodes that are back and those still listed as down are on "two" machines. A node with `--machine db1` and one on the host `db1` are no longer on one. |
| The first boot id, kept in the folder | Folders made in different boots differ for good, and a moved disk takes its machine along. |
| The host name, corrected by the leader from boot ids | Chosen. Containers share no file, so the leader is the only place where they meet. |

The machine is part of a process's identity in placements, so it is corrected only before the process has had a map, which costs one
more report. A process that has had one and disagrees with its kernel's other nodes is stopped. That takes a loss of etcd, with a container's
restart before the others report. A process that a later node's `--machine` or `--zone` proves wrong [starts again by itself](bugs/I1-a-machine-named-on-some-nodes.md).

A new node with an empty folder that is the first to start after a reboot can't be tied to the nodes that are still down. It is
as soon as one of them returns, and the placements are then repaired.

## Volatile storage

`statfs` names tmpfs and ramfs, and `/sys/dev/block` names RAM disks. An overlay hides its upper file system, so its mount options are
read for `volatile` and for the upper folder. A loop device over tmpfs, or a disk that lies about syncs, can't be told.
