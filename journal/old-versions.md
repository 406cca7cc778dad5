# No more serving at format versions 2 and 3

Area: control. Kind: decision. State: current.

## The problem

Twenty-one feature gates kept a second way of working alive: with no lease, no watermarks, no receipts and no expiry, and with a clock that had two modes. No cluster that anybody should run used it, and every change to the write path had to keep it working. But what releases 0.1.0 to 0.5.0 stored must still open.

## The options

| Option | Why not, or why |
|---|---|
| Refuse old data, and send everybody through 0.5.0 | The least code. But a folder that is found years later would need an old program to open it. |
| Raise the version as soon as a new controller leads | One controller that is restarted too early would shut the old program out for good. |
| Widen the two guards of 0.1.0 (kept) | No stored byte needs converting, since `tercet upgrade` never rewrote any. So the migration is one write to etcd, and one to each folder. |

A node on an old folder waits on the doorstep, and changes nothing. A controller that finds an old version in etcd listens for 2 s, and steps down if it hears an old node. Otherwise it raises the version when the first node knocks.

## What the guards of 0.1.0 did not cover

| Case | Why | Rule |
|---|---|---|
| Release 0.5.0 runs a cluster of version 2 or 3 | It speaks 4, so the handshake shows nothing | A report with an old version counts as an old node. So does a listed process that still answers a probe |
| etcd goes back to before `tercet upgrade` | The nodes are in order, and must not be stopped | A report with version 4 overrules the guard |
| Controllers of version 2 kept no state | At version 4 a leader with no state waits for `confirm-nodes` | The leader stores a state first, and then raises the version. A crash between the two loses nothing |
| One old folder returns to a blank control plane | It must not stand in for the lost state | Only if no node of the cluster reports within 1.5 s |
| Version 2 has no settings in etcd | The first values need every node's flags | They stay each process's own until `tercet upgrade`, as they were |
| A node missed `tercet upgrade` of 0.5.0 | Its folder says 3 | A leader of 0.5.0 answers the knock too, and lets it in |

One price: a write node of version 2 that never returns has held no lease, so a salvage that may lose writes needs `--switched-off`.

## What went

In 94 files of `src/`, about 530 lines went and 330 came, of which 140 are the migration. That is less than we hoped, since most gates were one line. In the tests about 470 went and 300 came. The sources of 0.4.0 are no longer kept or built.

The tests that ran a cluster at version 2 were of two sorts. Those that checked a refusal before the upgrade went. Those that check what outlasts it now open the stored cluster of 0.2.0. The faults of `time_of_day_test.cc` had been seen through the deadlines of version 2, and are now seen through a key that expires. Its controller's folder must now go back with etcd, or no machine would be forgotten. Three of its tests were of a measured time that follows the wall clocks, which no longer exists. Open bug QC1 needed nodes of 0.4.0, and went with them.

## A wrong guess

We took each comment that named an old release for a sign of dead code. But the file server's "Release 0.2.0 names no files" also serves today's audits, and four simulated tests of damage failed without it. For that reason the fall-backs of scans for 0.2.0 (`Gathering::Retry`, `RangeView`) and `overstates_files` are still there: each needs a look at who else relies on it. The probes of commits and of presence still take "unknown question" for an answer, which the tests' stand-ins for nodes rely on. Also left are the switches for end marks and labels, by which unit tests write the old forms.

## A second reading

| Tried | Result |
|---|---|
| Marks that a candidate inherits | A bug. They were kept for as long as the process ran, since "a mark stays true". But a mark also confirms a disk. With `trust_disks`, one from an earlier epoch confirmed an old image that no other peer knew of, and the shard opened without an acknowledged write. They now go when the active epoch changes, or the proposal ends (`InheritedMarks.*`) |
| `MayOpen` against the code that it replaced, branch by branch | The same openings |
| A controller of this program beside no old folder | It added the secret's check to etcd's record of a cluster of 0.2.0. That now waits until the version is raised |
| A damaged identity in each folder in turn | The node skips the doorstep and writes to its folder, as after any such damage. It raises no version, and nothing is lost |
| The version rises while all nodes but one are away | They rejoin with every key and version |
| `UnheardRefusal` without its fence | It fails in the fourth round, so allowing a hang-up has not blunted it |

No test shows that a deadline of version 2 ends on time, since those of the stored clusters last seven days. By reading, they go by the same code as after `tercet upgrade` of 0.5.0. The stop does not count, so they end late by its length, and never early.
