# The last check of 0.1.0's promises

Area: testing. Kind: check. State: of its time.

A model that had no hand in the code made this check, with a recording client and a checker of its own. **No run on efb2651, or on 01a5d6f
before it, showed a loss or a wrong answer**, on one machine or on 13. Earlier commits had [one wrong answer and one needless outage](#findings), both fixed.
One flaw in status is open, and [two runs failed](#two-runs-failed-on-starved-cores) on progress while their cores were starved. The tools share no code with the project, and are kept as a [patch](#repeating-it).

## The list

The first five define the product. [docs/promises.md](../docs/promises.md) spells them out, and the 44 test names and all the test
files that it gives exist. "Record" means that the checker judged the promise in every run.

| Page | Promise | Checked by |
|---|---|---|
| README | 1. An acknowledged write is durable on two machines | Record, through power cuts in which a disk is also lost |
| README | 2. Owners' reads and scans are linearizable | Record |
| README | 3. Backup reads are at most 2 s stale, never go backward, and show only written values | Record |
| README | 4. Merges, failover and resizing never change what a read returns | Record; old ledgers are read again and again |
| README | 5. Writes wait or get an explicit error; none is dropped | Record: 75 s with no reply on a live connection is a violation, and so is an error that is not documented |
| promises | A refused write is never applied, and an uncertain one once or never. Commands and transactions are atomic. Conditions and counters are judged at the instant of the write | Record |
| promises, commands | A connection's commands take effect in order, also behind an uncertain write. No write is accepted behind a refusal that clients retry | Record; the last only within one pipeline |
| promises, scans | A scan across shards is one snapshot, on any node, and is never cut short | Record |
| promises, commands | `READONLY` is never stale. `READONLY LOCAL` is no older than that command. A half-built backup does not answer, even if asked directly | Record |
| commands | Any other change to a key clears its version. `SCAN` returns every key that stays on the node, and `RANGE` exports all | Record; the last two only after the faults |
| README, clients | Stock clients work unchanged, and `IFNEWER` makes their retries harmless | Record of redis-py 4.3.4, with its retries on |
| promises | The cluster restores its copies with no operator: after any role, a controller or an etcd member fails, after partitions, a second failure or a jump of the clock, and after an empty, old, damaged or full disk. Woken processes rejoin | Status must become healthy with every node up within 120 s, and no process may end by itself |
| promises, log | Damage is found by a read or a scrub, is never served, and is repaired. A failed sync acknowledges nothing | Record; another disk is lost after the repair. Drives fail under running nodes |
| promises, log, control | With the control plane down, service goes on. An etcd that is empty, old, or holds another cluster's false start forks no history | Record, and a write and a read in every shard |
| README, promises, log, runbook | Past what the copies cover, a shard refuses and says why. A salvage that is said to lose nothing loses nothing. A disk may be replaced as soon as status is healthy | Record |
| resizing, runbook, cli | Adding, removing and restarting give no error but `-MOVED`. SIGTERM ends a node within 5 s | A run with no other fault. It allows a lost connection, since its maps are stale on purpose |
| promises, architecture | Under overload writes get `-OVERLOADED`, debt stays bounded, and status names the role to add | The merge node is frozen until writes have been refused for 9 s |
| commands, security | The limits on keys, values, commands, replies and inline commands. Half-closed connections get their replies. Passwords hold, and HTTP and logs show no secret | 40 direct questions |
| README | The program needs only glibc | `ldd` |

Not checked here, and left to the project's own tests: the limits on connections, memory and disk use, the 1 s fence, the lengths of holds,
scans over more than 64 owners, evening out load, the order and resumption of copies, which files a restart or a new write node copies,
refused removals and versions, a change of leader while a cluster is being created, TLS, RESP3, the other client libraries, and every goal
for time or speed.

## Method

**The client** speaks RESP on raw sockets, sends nothing twice, and records every request with its reply. All its processes run on one
machine, so there is one clock and no allowance for skew. A quarter of its reads follow an old slot map, or none. It does not
wait for a late reply but still records it, so woken owners are judged too. At the end it reads everything from the owner and
each listed backup.

| Data | Traffic | How it is judged |
|---|---|---|
| Ledgers: 21 keys in each of one or four slots | One writer pipelines every kind of write, with values up to 70 KB, and with reads and scans between them. After `-UNCERTAIN` it goes on reading on that connection. After an unknown outcome the slot is never written again, so nothing can hide a loss. Others read and scan | A model gives every state and reply, for each subset of the unknown writes. Under one subset, each read must equal a state that its times, earlier reads and its connection allow. A scan that shows a write must show all that ended before it, in every slot |
| Registers of one or three keys | Many writers set, swap and compare-and-swap unique values | Gibbons and Korach's zones, with each chain of swaps as one |
| Counters of three keys | Many writers, in `MULTI`. Long-lived connections poll each node | No number twice, none too low or too high |
| Versioned keys | redis-py | No read below an answered version |

`tercet probe` with `tercet check`, and `tercet bench` at 1,000 to 5,000 writes/s, ran beside it. Their last checks were left out of
the runs that destroy more than the copies cover, where the record ends before the salvage.

**On one machine,** each of 6 to 13 stand-in machines has a network namespace and a disk. A disk is ext4 on a file in another ext4, whose
page cache plays the drive's write cache. A power cut shuts both down without a flush. Freezing the outer one stalls the disk while
the network works, which is what makes writes uncertain. A round is six runs side by side on 16 cores, five of them with eight minutes of shuffled faults:

| Run | Nodes | Shards | Settings |
|---|---|---|---|
| `split` | One role a machine: three write, two merge, three backup | 16 | Tiny |
| `trio` | The runbook's three machines | 64 | The defaults, with a scrub every 10 s |
| `one-backup` | Two write, two merge, one backup | 4 | Files large enough to be kept as spares, and tops that last 12 s |
| `pair` | Logs of two members, and a witness | 8 | Tiny |
| `lost` | Two write, one merge, two backup; it begins with an overload, and ends with more lost than the copies cover | 8 | Tiny |
| `calm` | As `split`; only resizing, a rolling restart and the direct questions | 64 | As `one-backup` |

Spares have no counter. In a further run of `one-backup` under power cuts, 15 deep files were seen on the inode of an earlier one.

**On 13 machines,** which were virtual: three for etcd and controllers, three write nodes, two merge nodes, three backups, a spare, and one
for the clients. There were 64 shards. A scripted run takes nine minutes: the first half has small budgets, and the second the defaults. On 01a5d6f a second
run, of four minutes, had the defaults throughout; on efb2651 the second had only resizing and restarts of the nodes. Their power cuts keep direct writes. So they test the syncs of other files and of etcd,
and only the runs on one machine and the simulator test the log's.

### Does the check have teeth?

760 violations of 19 kinds were planted in a clean record, one at a time, and the checker caught all. Then 01a5d6f was broken on
purpose, in seven ways, each for a run of 70 s:

| Sabotage | This check | `tercet check` in the same run |
|---|---|---|
| An owner reads without confirming its epoch | Caught | Caught |
| An owner acknowledges after one sync | Caught | Caught |
| The log is not synced | Caught | Caught |
| Reads pass an uncertain write, as before 9ebdbe2 | Caught | Caught |
| Deep files are not synced | Caught, as shards that wait for files | Not run |
| A scan across shards ignores conflicts | Caught, but by **one** violation | Missed |
| A backup trusts its proof for 2.5 s | Caught in a rehearsal, and then **missed**: random partitions seldom leave a backup alone while its owner writes. A fault that does was added, and caught it in 19 places | Missed |

Two traps from an earlier check shaped the tools. Short-lived connections never hold an old proof, hence the polling ones. And direct
writes outlive a cut that drops only the page cache, hence the write cache.

## Counts

| | One machine | 13 machines | One machine | 13 machines |
|---|---|---|---|---|
| Commit | 01a5d6f | 01a5d6f | efb2651 | efb2651 |
| Runs | 12 | 2 | 6 | 2 |
| Power cuts of some machines | over 74 | 11 | over 27 | 8 |
| Power cuts of all, with etcd | over 104 | 9 | over 50 | 4 |
| Partitions; those that were one-way | over 136; 33 | 14; 3 | over 63; 15 | 9; 2 |
| Pauses; lossy links | over 25; 12 | 4; 1 | over 12; 5 | 3; 1 |
| Stalled or slow disks | 94 | 2 | 38 | 1 |
| Disks wiped; put back to an old image | 87; 13 | 5; 1 | 38; 5 | 4; 1 |
| Files damaged; tails of logs damaged | 13; 47 | | 5; 19 | |
| Disks lost after a log's repair | 42 | | 19 | |
| Disks filled; drives that failed | 9; 12 | | 5; 5 | |
| etcd emptied or put back; false starts in it | 25; 13 | 1; 0 | 11; 5 | 1; 0 |
| Salvages said to lose nothing | 22 | 1 | 11 | 1 |
| More lost than the copies cover | 2 | | 1 | |
| Nodes added and removed | 20 | 2 | 9 | 5 |
| Wall clocks moved by a day, and back | | 6 | | 6 |
| Writes acknowledged | 3,793,516 | 1,394,770 | 1,282,013 | 970,241 |
| Reads answered | 5,192,699 | 1,835,119 | 1,914,488 | 1,276,853 |
| Scans across shards among them | 301,956 | 99,595 | 112,841 | 67,856 |
| Reads behind an uncertain write, counted for each slot | 30,357 | 2,053 | 8,642 | 1,594 |
| Writes refused; of unknown outcome | 141,654; 101,348 | 19,271; 11,757 | 70,955; 45,051 | 13,860; 6,086 |
| Oldest `READONLY LOCAL` answer | 1,753 ms | 1,784 ms | 1,703 ms | 1,745 ms |
| Slowest reply | 41 s | 20 s | 50 s | 20 s |
| Slowest exit after SIGTERM | 4.11 s | | 4.53 s | |
| **Losses and wrong answers** | **0** | **0** | **0** | **0** |
| Runs that failed otherwise | 0 | [1](#findings), the ghost | [2](#two-runs-failed-on-starved-cores) | 0 |
| Operations that `tercet check` passed | 825,109 | 303,277 | 322,499 | 207,361 |
| Keys that the bench read back from every copy | 124,848 | 200,000 | 47,124 | 200,000 |

"Over" leaves out what was part of another fault. The first round on 01a5d6f lacked the fault that leaves a backup alone. The scripted run also passed on
5781591, with 815,933 writes. The direct questions were all answered as documented in every round.

### Two runs failed on starved cores

For the first five minutes of the round on efb2651, a lint with 14 jobs shared half of its cores. The load average was 93, the median write in `calm` mostly took 0.2 to 3 s, and
controllers found running write nodes down. Neither failure was a wrong answer, and neither run was repeated on that machine.

| Run | Failure | The same on cores of its own |
|---|---|---|
| `calm` | 46 `-UNCERTAIN`, 31 `-CLUSTERDOWN` and 3 `-OVERLOADED`, where only `-MOVED` is allowed | Passed on the 13 machines, with no restart of controllers |
| `trio` | Not healthy within 120 s after a wiped backup returned. All 64 shards served and 62 were fully copied; write nodes were found down ten times meanwhile. The run ended there, without its read-back | The same seed passed on a machine with four free cores, for 200 s and 177,401 writes. That step took 5 s |

Starvation is the likely cause of both. For `trio` there is only the last status, which can't tell constant change from two shards that would never have caught up.

## Findings

- **A read passed an uncertain write.** A read or a scan across shards, pipelined on one connection behind a write that ended in `-UNCERTAIN`, missed
  that write, which then committed. A check between dedf91c and this one found it, and its record is lost. Fixed in 9ebdbe2; see
  [pipeline-order.md](pipeline-order.md). `tercet check` allowed it then, and no longer does.
- **Repaired damage in a log still counted as a lost disk.** On 0b117c2, a write node found damaged records, fetched them again, and status was healthy for 25 s.
  Then every process was killed, and one other node came back empty. The first node found the same damage at its start and stopped vouching, so 22 of 64
  shards waited for the kind of salvage that may lose writes. No answer was wrong. Nothing scrubbed the log, either. Fixed in 1fe5ebe and 5781591: a damaged segment is
  emptied and removed, and the log is scrubbed. The check now loses another disk as soon as the segment is gone.
  In 5 of 66 cases it was not gone after 15 s, and the node was restarted instead. That fits the scrub's pace of at most 4 MiB/s, but was not traced.
  Until a scrub or a read finds it, damage still counts as a lost disk, and by default that can be a day.
- **Open: a removed node can come back as a ghost in status.** On 13 machines a write node was removed and stopped, and 13 s later etcd and the controllers lost power, and
  etcd its data. The rebuilt list had a write node `unknown-ID`, down and with no shard, until `tercet remove` forgot it eight minutes later. Service and `healthy` were not affected, but
  `TercetNodeDown` would fire. By the code, `Leader::Adopt` lists the nodes of every placement that it adopts, also of an old one that the next report replaces.
  It showed in one of three scripted runs, that on 01a5d6f. There the script, which wipes a disk only while every node is up, skipped two wipes; the second run on that commit made them.
- SIGTERM took 5.03 to 5.09 s while a client kept asking, against the 5 s of the manual. After a first fix it still once took 5.005 s. 3f6bf32 fixed it again.
- On starved cores, an earlier check saw all 64 shards stay on one write node for 120 s after a one-way partition. That did not recur: after 14 such
  partitions and at the end of each finished run, every write node had shards within 14 s.
- While shards are stuck, the scans across shards in one pipeline each wait their own 6 s, in turn. In the outage above, a command behind them was answered after 79 s.
- The runbook said that a restart copies no deep data, but a backup fetches the files made while it was away. The runbook was corrected.
- etcd exits when its disk is full, so on the runbook's three machines a node that fills a shared disk takes a member with it. Nothing was
  lost. The runbook now keeps them apart, and this check fills no disk that etcd shares.
- Under partition, a read or a scan sometimes gets `-OVERLOADED` where `-CLUSTERDOWN` would name the cause better. The simulator
  showed one way: scans that wait for a node fill the queue. That refusal now names what they wait for. About one refused read in 400 still gets it under these faults.
- **An earlier check missed a fork.** After ec3a55e the simulator found one that needs blank nodes, an empty etcd, a repeated report and a second
  leader, and f5b9ee2 fixed it. Four runs had had blank nodes with an empty etcd, and none met the rest. Likewise the simulator, and not this check, found what efb2651 fixed.

## Repeating it

[patches/final-check.patch](patches/final-check.patch) adds `final-check/` to efb2651. It needs root, loop devices, nftables, etcd and Debian's redis-py.

```sh
git apply journal/patches/final-check.patch && make
final-check/all.sh "$PWD/build/release/tercet" /srv/results /srv/scratch   # one round: ten minutes
python3 final-check/teeth.py /srv/results/split                            # the planted violations
```

`sabotage.sh` runs a program built with `sabotage.diff`. `real.sh` is one real machine's part; the power cuts and partitions must come from outside.

## Earlier rounds

A check of the same design, whose tools were not kept, passed ec3a55e and dedf91c: nine runs on one machine for each, and four in all on 13, with 3.8 million writes.
It used redis-py 7.4.

The first checked 875fa09 with the project's own tools, and on one machine only, as requests for real ones were refused. One run of kills,
pauses and resizing had 376,000 writes, 75,185 recorded operations and no violation. So had 4,000 simulated seeds with 12,000 power
cuts. It found that the checker did not demand snapshots of a backup's scans across shards, which it now does.

## Tests that were changed beside the product

Each was judged by a model other than the one that changed it.

| Change | As strict as before? |
|---|---|
| `AClientThatRetriesAtOnceLosesOnlyOneTry` became two tests | Stricter on order, and [on purpose](pipeline-order.md) weaker on progress. Neither checks that the connection closes. |
| The simulator's `delivered()` | Fair, but a little kinder than TCP. No test calls the real one directly. |
| The bench's patience with an unlisted node, 250 to 600 ms | Weaker in time. Since replaced by a ping. |
| A new cluster gets a second wait, without chaos | Weaker on progress only. Chaos is now switched on again afterwards. |
| Time for fetches from dead nodes | The same on safety. It dropped two times that are not promised. |
| The scan load test, 20 to 7 s | Weaker on starvation, though it hid nothing. It is back at 20 s. |
| Three `Succession` tests replaced; the log's rig has a witness | Yes: the old rules fail five tests. The rig hides the two-member epoch with no merge node. |
| `ARestartedMemberIsNotReleasedFromItsOwnEpoch` wipes the owner; `SalvageKeepsWhatIsLeft` marks dead nodes down | Yes. The first still fails without its fence. |
| `AnEpochChangeStillWaitsForADeadMember`, 10 s to 5 min | Stricter. |
| Two `Removal` tests and the fault run salvage | Weaker on progress, on purpose, and the same on answers. The awaited node must be gone for good. But once any node is gone, the fault run also salvages a shard of which nobody knows, which could hide a failure to recover. |
| The probe asks another node for the map | Yes. No assertion changed. |
| `ShardThatNobodyRemembersIsNotStartedEmpty` became two `Forgotten` tests | Stricter. Both keep the old assertions, and the second fails without ef14f78. |
| `FourThousandNodes…` waits up to 250 ms for the map before it kills the leader | Narrower: a leader that dies in the middle of a round is no longer tried there. The wait is itself a new bound. |
| `AThrottledOwnerIsNotTakenForAnIdleOne` | It no longer fails without its rule. `Skew.NoHotShardGoesToAThrottledOwner` does. |
| The rolling restart lets a backup fetch files | Weaker, and rightly: the old test passed only if no file was made meanwhile. A needless copy would go unseen if a merge replaced it first. It newly demands that no shard changes holder. |
| The crashes in a move became `test_mid_move.py` and `MidMove` | Stricter. The old ones could miss the move; these assert that it is under way, in more cases. |
| `Storm`, `RandomOrdering` and a `Delivery` test each switch off a chaos point | The same: those points are new, and refuse what the tests must see answered. |
| `CanSpare` counts machines, and `ReplaceMachine` may add a second successor | The same with one node a machine. With several, they avoid a removal that must be refused. |
| `AFullDiskKeepsRoomForTheLogAndRecovers` overwrites keys; two `BlockCache` tests use blocks of 3,900 bytes | The same assertions, on inputs that follow the new merge rule and the cache's new accounting. The first still demands that a merge runs out of space. |
