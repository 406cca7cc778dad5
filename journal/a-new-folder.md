# How a gateway with a new folder learns of a crash

Area: gateway. Kind: decision. State: current.

[Every start now asks](every-start-asks.md), and nodes no longer forget a crash by its age alone.

**The problem.** A crash was known only by a marker in `--data`. A container restarts with an empty `/tmp`, so the next process took itself for the first, and a repeated pipeline raised about 10,250 of 60,000 counters twice.
But most new folders really are first starts, and those must not refuse writes.

| Option | Why not, or what it costs |
|---|---|
| Take every new folder for a crash | Ten seconds of errors for every new pod, local cluster and test |
| Demand `--data` in a container | A container can't be recognised for sure, and a given folder can be lost as well |
| Make writes wait ten seconds | A repeat that has waited still runs twice |
| Ask the kernel: no connection was ever accepted in this network namespace | A true proof for a new pod, but for nothing else |
| Ask the nodes by the gateway's name, from the notes for status | Names and addresses change. A note is at one node, is kept only after a login, and can be 2 s late |
| Three nodes as witnesses | Needs links kept for that purpose, and a surge that adds nodes can replace all three |
| **Every link tells of its gateway, and a new folder asks all nodes** | Chosen. The hail that opens a link comes before its first write, so there is no window |

Only the last was built. `gateway/crash_search.h` has the rule.

**Whose crash counts.** With no names, any lost gateway of the cluster would cost every new one ten seconds. What a restart can't change while its clients live is their kernel and, for loopback, their network namespace.
So a gateway on loopback is matched by those and its port. For a socket only the kernel is left, and for an open port nothing. Those two pay for strangers' crashes, unless they have a volume.

**Alive or not.** The first idea was "heard since I began". But a dead gateway's last hail can lie in a node's queue for seconds. Echoing the node's clock proves life, and takes up to two hails, so 2 s. A roll call takes one tick of 100 ms.
A gateway that is stopping does not answer it: its port is free already, and it may yet cut a `MULTI` off.

**Old nodes** can't tell, and that counts as a crash. The upgrade does nodes first, and a gateway that is upgraded keeps its folder.

| On a busy machine | Before | After |
|---|---|---|
| Counters raised twice, of 60,000 | About 10,250 | 0, with 60,000 errors |
| A first start's first write | Not measured | 0.05 s, twice |
| Until the first refusal after a forgotten crash | | 3 s of waiting |

**What is left.** Nodes forget after 15 minutes, and know no gateway of 0.5.0. A node that is down is not asked, which matters only if it alone had a link.
A user with a login can tell nodes of gateways that don't exist, or that another has stopped.

**Seen to fail.** With 0.5.0, five tests of `test_containers.py` ran the repeat or the rest of the `MULTI`.
The test helper's gateways now begin with a folder that looks used, since each test kills its gateway and the next takes the same port: exactly this bug's scene.

## A second try, by a model that did not write it

| Tried on real processes | Result |
|---|---|
| A crash, and then a reload or a stop during the search, or a second crash | Refused, rightly |
| 30 quick starts and stops; a stop with an idle connection; a node just killed, or down during the stop | No error |
| A crash at `127.0.0.1`, and a start at `localhost` | **The repeat ran.** Nodes are now told the numeric address |
| A crash, and a start on a copy of a used folder | **The repeat ran.** The id is now kept with the folder's inode, so a copy counts as new |
| A folder that is put back in place; another port of loopback, as behind a proxy | The repeat runs (SC1) |
| A second start after a crash that was fenced; another socket's crash on the kernel; a stop that no node heard or saved; with passwords, a reload and then no login | Innocent writes are refused for 10 s (SC2) |

The inode has a price: `tercet local down` kills the nodes right after the gateway's stop, and they come back without knowing of it. So a copy of a stopped local cluster refuses writes for 10 s at the same port.

Both new tests of `test_containers.py` ran the repeat before their fixes. Six of the seven tests of `gateway_crash_search_test.cc` failed under planted faults: writes that don't wait for the search, no wait for other nodes,
an older word that counts, old nodes that are believed, and a roll call that all pass. `GatewayReach` got none.

## A third try: should every start ask?

Another model that wrote none of it restored a folder's files from a backup after a crash. The folder kept its inode, and **the repeat ran**.
Each start now puts the id in a new file, together with that file's inode and time of birth, as a WAL folder does. A file that is restored or written over no longer matches.
Both cases of `test_files_that_are_restored...` ran the repeat before. A file system with no times of birth may renumber its files, so there every used folder is believed.

What is left of SC1 is a snapshot of the volume, and a proxy that leads to another port. To see what asking at every start would cost, the id and pid were deleted before a start. One run each:

| First write after a clean stop | Folder believed | Nodes asked |
|---|---|---|
| A healthy cluster | 0.01 s | 0.04 s |
| The nodes were stopped before the gateway, as a reboot may do | Runs | Waits 3 s, and is refused for 10 s |
| Another gateway with a socket had crashed on the machine | Runs | Waits 3 s, and is refused for 10 s |

So it was not built. It would bring SC2 to every gateway with a volume, and do nothing for the proxy, whose two ports don't overlap. Letting all ports of a kernel overlap would make each pod pay for its neighbours.
A count of starts, kept in the folder and told to the nodes, would catch a snapshot and blame nobody else. It needs a new field in the hail and in the nodes' file, and was not tried.

The price that the second try found is gone: `tercet local down` waits up to a second for the nodes to save the gateway's stop. Before, the sixth copy of a stopped cluster refused writes, and so did the test that delays a node.

With 8,000 idle connections at `--memory` 64 MiB, pipelines, `WATCH`, `SCAN` and values of 1 MiB went through a reload and a failover with no error and no lost update.
