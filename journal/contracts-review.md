# The code against the documents of Linux, etcd and Redis

Area: testing. Kind: check. State: of its time.

The simulator and the fake etcd were written beside the code, and could share its wrong beliefs. So the code was read
against the sources below. No mismatch that was found could give a wrong value, and one could leave a copy of a file not durable.

## Fixed

| Mismatch | Source | How it showed | Test |
|---|---|---|---|
| etcd 3.6 has no `error` field in a refusal. A full etcd or a lost lease read as "not etcd" | etcd issue 21100 | A scripted server | `EtcdAnswers` |
| Only a 503 moved the controller to the next member. One that was corrupt, or had no gateway, held it for good | etcd's error codes | A scripted server | `EtcdAnswers` |
| etcd 3.4 under `--config-file` has its gateway off, and our message blamed the version | etcd issue 12093 | A 404 from 3.4.23 | `EtcdAnswers` |
| etcd and etcdctl exit if a variable repeats a flag. A local cluster passed ours on, and the runbook exports one | Their messages | Both, at 3.4.23 | `test_local.py` |
| A creation or rename can fail with `ENOSPC`. In the simulator neither did | open(2), rename(2) | Reading | `SimDrive` |
| After such a rename the log forgot its spare segment, and leaked it until a restart | The same | The stricter simulator | `LogDisk` |
| With TLS, `CLUSTER SHARDS` must say `tls-port`, not `port` | Redis's `cluster.c` | Reading | `test_security.py` |
| `DBSIZE` lacked the tips that say to sum it. In RESP3, no subcommands is an empty set | Valkey 9.1's replies | Side by side | `Topologies` |

Two loose ends went with them.

- A leading controller now revokes its lease on SIGTERM. On a local cluster, in one trial each, a successor led after
  0.23 s, against 2.5 s after SIGKILL.
- The false `catching-up` after a backup is added did not show on three idle local clusters, nor in the simulator with
  5 ms disks. It did with writes and 50 ms disks. Until the new epoch's owner had heard from a holder, that holder counted
  as whole only if it missed no byte of any shard. Now what was known of it for this shard stands for a second.
  `single_copy` comes from the same count, though I did not see it go wrong.

## Linux: read and left

Sources: man-pages 6.03, and the kernel's source and mailing lists where named.

| Subject | Finding |
|---|---|
| A failed sync | Never repeated by the same process: the log halts, a table is removed, and a small file starts a new draft. The writer holds its descriptor, so it hears of failed write-back. The simulator keeps such writes readable and not durable |
| Folder syncs | Follow each creation and rename before anything relies on it. Removals of tables and saved manifests are not synced; both may come back, as they may after any crash before the removal |
| Short transfers, `EINTR` | `pread` and `pwrite` loop. Sockets don't block, and the signal handler has `SA_RESTART` |
| Direct I/O | Addresses, sizes and offsets are multiples of 4 KiB. A file system that refuses it stops the node at its first log write, with the cause; that was read, not run |
| `RWF_NOWAIT` | Anything but a full read goes to a worker, which covers the false 0 of Linux 5.9 and 5.10 |
| `flock` | On the folder, opened for reading. NFS needs a descriptor for writing, so a node should refuse to start there |
| epoll | Events already fetched are dropped when their socket closes. `EPOLLHUP` is handled on a paused socket |
| `SIOCOUTQ` | tcp(7) says "unsent", but `tcp_ioctl` gives unacknowledged bytes, which is what the code needs |
| Closing on unread input | `recv` with `MSG_TRUNC` discards it first, as tcp(7) allows |

**The log mixes direct writes with cached reads**, which open(2) advises against. The kernel drops cached pages around a
direct write. Where it can't, it fails the next sync; the reports that I found involve cached writes, which the log never
makes, or btrfs. A stale page could not give a wrong record either, as each is checked for its checksum, shard, epoch and
index. A reader that raced 200 direct writes on ext4 left no old byte in 20 runs; XFS was not tried. Direct reads would
end the mixing, but every shard that catches up would then read the same segments from the disk again. I kept the cached
reads, without measuring that.

One window stays, by reasoning: a process that dies between the failed sync of an incoming file and its removal will resume
that file from the page cache. If power is then lost, the copy is damaged, and is repaired like any other.

The simulator's disk is still kinder in small ways. Making a folder and removing a file never fail, a failed sync is never
`ENOSPC`, descriptors never run out, and a removed file frees its space while it is open.

## etcd: read and left

Omitted fields, numbers as strings, pages read at the first page's revision, the limit of 128 operations, and a keepalive
with no `TTL` are handled, and run against 3.4.23 in `RealEtcd`. `https` with client certificates runs in
`tests/ops/test_security.py`. The third round ran 3.5.
The controller has no etcd user name, and the gateway takes no user from a certificate (etcd pull request 10366), so
etcd's users and roles must be off.

## Redis: read and left

`HELLO`, `CLUSTER SLOTS`, `SHARDS` and `NODES`, `COMMAND`, `CONFIG GET`, `INFO`, `AUTH` and `RESET` were put beside a
Valkey 9.1 cluster node in RESP3, and have the same types. A dead node's health is `fail`, as Redis's source has it,
although client documents say `failed`. Valkey's extra shard `id`, key specifications and ACL categories are left out.

## A second round, for the changes after 96433e8

About 5,000 changed lines of `src/` were read, by someone who wrote none of them. It found no mismatch with a document,
and one stall.

**Replays could wait for good.** A node fetches for three replays at a time, lowest shards first. A shard whose log is
only on a frozen or cut-off node holds its place for 200 ms, gets nothing, and asks again. With a few more such shards
than places, one of them is always waiting, so no higher shard would replay, although its log was at hand. This was
found by reading and shown on the fetcher alone, where the higher of nine shards never got a turn; it was not seen on a
cluster. Now a shard whose last fetch got nothing goes last, in turn
(`Fetcher.ShardsWhoseLogNobodyHasDoNotKeepHigherOnesFromReplaying`). Plain turns for all would undo the reason for the
order, which is that a few replays at a time catch up on a slow disk.

| Read and left | Finding |
|---|---|
| jemalloc | In 5.3.0 the first arena keeps a threshold of 8 MiB whatever the option says (jemalloc issue 2809). A small program confirmed that, and that the `mallctl` lifts it. The binary's own statistics show both options taken |
| `SCHED_BATCH` | Setting it keeps the thread's niceness, in the same program |
| Semaphores | `sem_wait` is repeated on `EINTR`. Each post follows a job or the closing flag, so no worker wakes to an empty queue |
| `POSIX_FADV_WILLNEED` | A length of 0 would mean the rest of the file, but no record is empty. It covers only synced records, so the log mixes no more cached and direct access than before |
| Descriptor table | It does not shrink when the high descriptor closes. A failure to make that one costs only time |
| epoll | It is level-triggered, so a connection that stops at its share of a turn is reported again |
| etcd, Redis | No new kind of request or reply. A controller that knows no cluster lists the state once a second until it does |
| Remembered gaps of the deep levels | They would be wrong for a snapshot older than the gap. A snapshot consults them only as it is pinned |

A search for repeated lines gave 11 pairs, all alike only in shape. By eye, a request's deadline was worked out in two
classes of the write node, and is now in one.

## A third round, for the changes after 0cdb926

| Mismatch | Source | Test |
|---|---|---|
| `sync_file_range` with `WAIT_BEFORE` hands over a failed write-back, and no later sync hears of it. The process remembered that, but left an incoming file on the disk until its transfer ended. After a restart in between, the file was resumed from the page cache and counted as a durable copy. It is now removed at once | sync_file_range(2); `file_fdatawait_range` in `fs/sync.c` | `Receive.AFailedWriteBackIsNotForgottenByARestart`, which lost the content in a power cut before the fix |
| gVisor answers `ENOSYS` to `WAIT_BEFORE` without `WAIT_AFTER`, and WSL 1 to any form. As the call's errors now count, no deep file over 1 MiB could have been written there | gVisor's source; RocksDB pull request 5416 | `DataFolder.AWriteBackFailsWithTheDiskButNotWithAKernelThatLacksIt`, under a seccomp filter. Neither system was run |

| Read and left | Finding |
|---|---|
| The range of a write-back | A length of 0 would mean the whole file, but it is at least 1 MiB. The call makes nothing durable, and nothing relies on it for that |
| `ftruncate` of a spare | `fdatasync` follows it, and covers a change of size. The finished name comes only after that |
| Spares in a power cut | The draft's name is synced before the first overwrite, and a start removes drafts. So no finished name can hold another file's bytes. The hash is of what was written, and blocks' checksums are seeded with the file's id, so an old block that survived would fail its check |
| Readers of a spare | A file is retired only when its last handle has gone, and its descriptor with it. Cached blocks go by a number that is never used again |
| Hard links | Files used to be immutable. A copy of a running node's folder made of hard links would now change under its owner. Nothing supports such copies, and the log already reused its segments |
| etcd | The only new request is a transaction of up to 128 deletions, which is etcd's limit for each of its lists |
| Redis | No new kind of request or reply |

**etcd 3.5 has now been run**, from Debian's later releases. `RealEtcd` passed on 3.5.16 and 3.5.30. On 3.5.30, so did the 41
tests of `test_local.py`, `test_security.py`, `test_restart.py` and `test_control_plane.py`. Neither Debian nor conda-forge
had 3.6, so it is still known only from its documents and issues.

Two caveats in the manual stood in for fixes.

- A controller without `--data` forgot its cluster. The flag is now required. A default folder lost: under the working
  folder it would silently differ between starts, which is the same forgetting with nothing to show for it.
- The load generator writes keys that are named as real meters are. It now reads a sample first, and refuses to run over
  values that it did not make. Reading every key would have been sure, and would double the requests of a preload.

A search for repeated lines gave 69 pairs, 67 of them alike only in shape: lists of constants and of fields. The other two
are the overrides of one interface, and a test's `using` lines. A search for names that are never read found none.

## A fourth round, for the changes after 744ca77

Nothing was found that loses data or gives a wrong answer. Two statements of the manual were not held: the checker excused a
[read that passes an uncertain write](pipeline-order.md), and an [exit could take over 5 s](final-check.md#findings).

| Read and left | Finding |
|---|---|
| Write-back of the top's files | It uses a descriptor of its own, opened for reading, which `sync_file_range` allows. It swallows errors, but nothing syncs those files, and a lost block fails its checksum |
| A merge after a failed write-back | Every error ends the merge and removes its outputs, so no sync follows one |
| Reads beside their confirmation | An answer is used only if the epoch that gave it is the one confirmed. A serving owner has committed its active record, so its top holds all earlier epochs |
| Other ways past an uncertain write | A conditional write waits for its slot's last batch. `SCAN`, `DBSIZE` and a scan's survey are reads of a shard. After a seal nothing is read until a successor serves, which settles the write. A backup takes no write, so its reads are on another connection, and may miss one |
| A broken tail | It is left out only when the other members would fence the epoch by themselves. `epoch.pml` allows no further fault after that step, so later ones are tried only by the simulator |

The log's new scrub read through the page cache, where a quiet node's log stays from its start on. It would have missed damage on
the disk until the power cut that it is meant to prepare for. It now drops each segment's cached pages first
(`LogDisk.AScrubReadsTheDiskAndNotTheKernelsCache`, against a simulated cache). The scrub of deep files still reads through the
cache: dropping a large file would slow its readers, and damage that shows later costs one copy of one file.
