# The last check of the promises

A model that had no hand in the code made this check, with a recording client and a checker of its own. **No run showed a
loss or a wrong answer**, on one machine or on 13. The client, the checker and the fault scripts share no code with the
project, and were not kept.

## The list

The first five define the product. [docs/promises.md](../docs/promises.md) spells them out, and the 39 test cases and all the test
files that it names exist. "Record" means that the checker judged the promise in every run.

| Page | Promise | Checked by |
|---|---|---|
| README | 1. An acknowledged write is durable on two machines | Record, through power cuts and lost disks |
| README | 2. Owners' reads and scans are linearizable | Record |
| README | 3. Backup reads are at most 2 s stale, never go backward, and show only written values | Record |
| README | 4. Merges, failover and resizing never change what a read returns | Record; old ledgers are read again and again |
| README | 5. Writes wait or get an explicit error; none is dropped | Record: 75 s of silence on a live connection is a violation, and so is an error that is not documented |
| promises | A refused write is never applied, and an uncertain one once or never. Commands and transactions are atomic. Conditions and counters are judged at the instant of the write | Record |
| promises, commands | A connection's commands take effect in order, and no write is accepted behind a refusal that clients retry | Record |
| promises, scans | A scan across shards is one snapshot, on any node, and is never cut short | Record |
| promises, commands | `READONLY` is never stale. `READONLY LOCAL` is no older than that command. A half-built backup does not answer, even if asked directly | Record |
| commands | Any other change to a key clears its version. `SCAN` returns every key that stays on the node, and `RANGE` exports all | Record; the last two only after the faults |
| README, clients | Stock clients work unchanged, and `IFNEWER` makes their retries harmless | Record of redis-py 7.4, with its retries on |
| promises | The cluster restores its copies with no operator: after any role, a controller or an etcd member fails, after partitions, a second failure or a jump of the clock, and after an empty, old, damaged or full disk. Woken processes rejoin | Status must become healthy with every node up, and no process may end by itself |
| promises, log | With the control plane down, service goes on. An empty or old etcd forks no history | Record |
| promises, log, runbook | Past what the copies cover, a shard refuses and says why. A salvage that is said to lose nothing loses nothing. A disk may be replaced as soon as status is healthy | Record |
| resizing, runbook, cli | Adding, removing and restarting give no error but `-MOVED`. SIGTERM ends a node within 5 s | A run with no other fault |
| promises | Under overload writes get `-OVERLOADED`, debt stays bounded, and status names the role to add | Merge nodes frozen for 45 s |
| commands, security | The limits on keys, values, commands, replies and inline commands. Half-closed connections get their replies. Passwords hold, and HTTP and logs show no secret | 37 direct questions, and a search of the logs |
| README | The program needs only glibc | `ldd` |

Not checked here, and left to the project's own tests: a failed sync, the limits on connections and memory, the 1 s fence, the
lengths of holds, evening out load, the order and resumption of copies, which files a restart or a new write node copies, refused
removals and versions, TLS, the other client libraries, and every goal for time or speed.

## Method

**The client** speaks RESP on raw sockets, sends nothing twice, and records every request with its reply. All its processes run on one
machine, so there is one clock and no allowance for skew. A quarter of its reads follow a slot map up to 30 s old, or none. It does not
wait for a late reply but still records it, so woken owners are judged too. At the end it reads everything from the owner and
each listed backup.

| Data | Traffic | How it is judged |
|---|---|---|
| Ledgers: 21 keys in each of one or four slots | One writer pipelines every kind of write, with values up to 70 KB. Others read and scan. After an unknown outcome the ledger is never written again, so nothing can hide a loss | A model gives every state and reply. Each read must equal a state that its times, earlier reads and its connection allow |
| Registers of one or three keys | Many writers set, swap and compare-and-swap unique values | Gibbons and Korach's zones, with each chain of swaps as one |
| Counters of three keys | Many writers, in `MULTI`. Long-lived `READONLY LOCAL` connections poll each backup | No number twice, none too low or too high |
| Versioned keys | redis-py | No read below an answered version |

`tercet probe` with `tercet check`, and `tercet bench` at 2,000 to 20,000 writes/s, ran beside it. Their last checks were left out of
the runs that destroy more than the copies cover, where the record ends before the salvage.

**On one machine,** each of 4 to 12 stand-in machines has a network namespace and a disk. There are four layouts: one role a machine, the
runbook's three machines, two write nodes with one backup, and logs of only two members. Settings range from tiny to the defaults.
A disk is ext4 on a file in another ext4, whose page cache plays the drive's write cache. A power cut shuts both down without a flush.

**On 13 machines,** which were virtual: three for etcd and controllers, three write nodes, two merge nodes, three backups, a spare, and one
for the clients. There were 64 shards. One run had small budgets and scripted faults, one had the defaults and random faults, and one had
the defaults and logs of two members.

### Does the check have teeth?

700 violations of 15 kinds were planted in a clean record, one at a time, and the checker caught all. Then the product was broken on
purpose, in four ways:

| Sabotage | Caught |
|---|---|
| An owner reads without confirming its epoch | At once |
| An owner acknowledges after one sync | At once |
| A backup trusts its proof for 2.5 s | **Not at first**, nor by the probe in that run. Connections were too short-lived to hold an old proof, so the polling ones were added |
| The log is not synced | **Not at first**, by any of the three checks. Direct writes outlive a cut that drops only the page cache, so the write cache was added |

The power cuts of the 13 machines also keep direct writes. So they test the syncs of other files and of etcd, and only the runs on one
machine and the simulator test the log's.

## Counts

| | One machine | 13 machines | One machine | 13 machines |
|---|---|---|---|---|
| Commit | ec3a55e | ec3a55e | dedf91c | dedf91c |
| Runs | 9 | 3 | The same 9 | The scripted one only |
| Power cuts of some machines | over 31 | 18 | over 31 | 5 |
| Power cuts of all, with etcd | over 29 | 10 | over 29 | 4 |
| Partitions; those that were one-way | over 90; 39 | 26; 7 | over 90; 39 | 8; 2 |
| Pauses; lossy links | 36; 21 | 11; 6 | 36; 21 | 4; 0 |
| Disks wiped; put back to an old image | 15; 9 | 6; 1 | 15; 9 | 4; 1 |
| Disks damaged; filled | 2; 4 | | 2; 4 | |
| etcd emptied or put back | 12 | 2 | 12 | |
| Salvages said to lose nothing | 10 | 1 | 9 | 1 |
| More lost than the copies cover | 2 | | 2 | |
| Nodes added and removed | 11 | 4 | 11 | 3 |
| Wall clocks moved by a day, and back | | 8 | | 8 |
| Writes acknowledged | 917,284 | 1,260,412 | 902,739 | 716,665 |
| Reads answered | 1,180,364 | 1,777,740 | 1,277,577 | 958,606 |
| Scans across shards among them | 41,333 | 65,267 | 48,368 | 38,375 |
| Writes refused; of unknown outcome | 35,623; 7,095 | 24,840; 2,626 | 36,146; 7,035 | 9,345; 1,116 |
| Oldest `READONLY LOCAL` answer | 1,753 ms | 1,742 ms | 1,783 ms | 1,750 ms |
| Slowest reply | 12 s | 10 s | 12 s | 8 s |
| **Violations** | **0** | **0** | **0** | **0** |
| Operations that `tercet check` passed | 776,917 | 377,010 | 787,231 | 187,199 |
| Keys that the bench read back from every copy | 356,999 | 612,000 | 356,999 | 204,000 |

"Over" leaves out the cuts and partitions that were part of another fault. The nine runs also passed on 7d38bb8, with 828,548 writes.
Seventeen rehearsals, on commits up to 706a9f9, had 1.5 million writes and no violation. The 37 questions were all answered as
documented, on both commits.

One step misfired in the last column. The script started the node with the old image before the killed one had freed its port, so
that node refused to start, and a wait for every node to be up ran out. It ran on the image only after the next power cut.

## Findings

- SIGTERM took 5.03 to 5.09 s while a client kept asking, against the 5 s of the manual. Fixed: 4.81 to 4.87 s.
  A busy machine later took 5.005 s, as 200 ms were too few to end the process. The hand-over now stops at 4 s, and a timer of the
  kernel ends the process at 4.5 s, which also covers a signal that comes while the log is being recovered.
- The runbook said that a restart copies no deep data, but a backup fetches the files made while it was away. The runbook was corrected.
- etcd exits when its disk is full, so on the runbook's three machines a node that fills a shared disk takes a member with it. Nothing was
  lost, and it came back when it was started again.
- Under partition, a read or a scan sometimes gets `-OVERLOADED` where `-CLUSTERDOWN` would name the cause better. The simulator
  showed one way: scans that wait for a node fill the queue. That refusal now names what they wait for. It showed none for a single read.
- **This check missed a fork.** After ec3a55e the simulator found one that needs blank nodes, an empty etcd, a repeated report and a second
  leader, and f5b9ee2 fixed it. Four runs here had blank nodes with an empty etcd, and none met the rest.

## The earlier round

It checked 875fa09 with the project's own tools, and on one machine only, as requests for real ones were refused. One run of kills,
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
