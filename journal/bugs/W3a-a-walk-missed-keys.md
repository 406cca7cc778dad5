# W3a. A long walk with `SCAN` missed keys

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing the answers of a real cluster. **Fixed** in 0.4.0, where [every node lists every shard](#the-end-of-it). This file also has the design by which 0.3.0 ended W3b to W3g, X6 and X7.

**How it showed.** With `longest_walk` at 2 s, each node gave a page, a node joined, and the walk went on 5 s later. It missed 115 of 400 keys, with no error.

**Cause.** The [first design](../walks.md) had a node list a shard if the cluster *remembered* a reason to: a former node, an owner that is down now. Each of these nine bugs is a reason that
was forgotten or never recorded.

**The fix of 0.3.0.** The burden of proof is turned round. A node leaves a shard to another only if it has itself *seen* the shard stay at one address, up, since `longest_walk` before the walk began on it
(`resp/whereabouts`). It looks at its map once a second and at each page. A shard needs two epochs to leave and return, so a gap in the numbers counts as a move. So does whatever happened before
the process started, unless the shard is in its first epoch. Nothing rests on etcd or a disk, and no format changed. Backups come and go in the clients' list with no new epoch, so for them
any change of the map counts.

A cursor remembers when its walk began and which shards are done. The walk ends only when no shard is left that the rule names, so it goes back for one that moved behind it, and can't go round for ever.
A forgotten cursor starts a walk of every shard, and says so in one of its bits, so that happens only once.

Controllers still record former nodes, which nodes of 0.2.0 need during an upgrade.

**Tests.** `Walks.AWalkOutlastsLongestWalk` and three more fail without the fix; `ShardElsewhere.*` has the rule's parts. The probe and every fault run of the simulator now walk
the owners or the backups all the time (`tools/probe/walker`): 300 seeds ended 1,081 walks, all whole.

**Cost.** Repeats. A shard that has moved is listed by every write node for `longest_walk`, and not by two. After a rolling restart a walk over N write nodes gets each key N times, for a day. Backups list
every shard until the map has been still for that long. Time was not measured.

**What we set aside.** Recording addresses and times in etcd, which is one more memory to lose. Starting a cursor again at each change, which never ends in a large cluster. Listing everything everywhere always, which is whole
in every case but multiplies each walk of a quiet cluster too.

**A client that only walks.** Nothing redirects it, so it keeps its list of nodes for as long as it runs, and a day after a node had joined each of its walks missed that node's keys. Such a client keeps its
connections too. So a node now goes on listing, to each connection, every shard that was its own at some time during it (`Walks.AClientThatStaysConnectedKeepsItsListForLongerThanLongestWalk`). Those
connections get such keys twice or more until they end.

**Across an upgrade.** A cursor of 0.2.0 is a forgotten one to 0.3.0, which starts again and lists every shard. One of 0.3.0 has its shard where 0.2.0 looks for it, and the node has by then listed every earlier shard that was its own or lately
had been, which is all that 0.2.0 would have. On real processes, 288 walks over write nodes or backups kept their cursors while every process was upgraded, rolled back and upgraded again. None missed a key or got an error.

## What that left

A client fetches its list, a node joins, and more than `longest_walk` later the client walks the old nodes on new connections. It misses the keys that the new node took.

Take a cluster in which shard S moved from node 1 to the new node 3, and nothing has moved for `longest_walk` since. There are two runs.

| | Run A | Run B |
|---|---|---|
| Before the move | Program P fetches the list {1, 2} | The same |
| Now | Program Q, on the same machine, fetches {1, 2, 3} | The same |
| Then | P connects to 1 and 2, walks them, and ends | Q connects to 1 and 2, and walks them |
| Last | | Q walks 3 |

Up to the last row every node gets the same bytes at the same times from the same machine: `SCAN 0` names no list, and a stock client sends nothing that ties one connection to another. So whatever the nodes remember or tell each other, they
give the same replies in both runs. Those replies can be of three kinds.

- They lack S's keys and end normally. Then run A has missed keys.
- They have S's keys. Node 3 must list them too, as it owns them, and a client may ask only the owner for one tag. Then run B gets keys twice, however long the cluster has been quiet.
- They have an error. Then no walk of a cluster that has ever grown can end.

So "whole, however old the list" and "each key once in a quiet cluster" can't both hold. Both are promised for a list that is younger than `longest_walk`, and that setting, of up to a year, is where one gives way to the other.
The same two runs, on connections from before the move, show why those must go on repeating keys.

Remembering which machines have fetched a list lately would tell the runs apart only where Q is missing, so a walk would be whole until a second program ran beside it. It was not built.

## The end of it

The proof was sound, but one of its premises was ours to drop: Redis never promised each key once. So every node now lists every shard, in the shards' order, and `longest_walk`, `resp/whereabouts`,
the witnesses and the controllers' former nodes are gone. A direct client that walks N nodes gets each key N times. A client of the gateway sees one node, and gets each key once.

Nodes of 0.3.0 beside newer controllers lose nothing by the missing former nodes, since their rule rests on what they see themselves. Those of 0.2.0 do rely on them, until the first node of a walk is upgraded.

One test failed after the change: a cluster works on with a broken link between two owners, and each of those could then no longer finish a walk. A node now reads such a shard by way of a third (`scan.RelayRead`).

**Tests.** `Walks.EveryNodeListsEachKeyOnce`, `Walks.ABrokenLinkBetweenTwoOwnersDoesNotFailAWalk`, `test_any_one_node_lists_every_key`, and the walk in `tests/clients/gateway/test_keyless.py`.
