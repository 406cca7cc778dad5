# W3a. A long walk with `SCAN` missed keys

**Found by** a model testing the answers of a real cluster. This file also has the design that ends W3b to W3g, X6 and X7.

**How it showed.** With `longest_walk` at 2 s, each node gave a page, a node joined, and the walk went on 5 s later. It missed 115 of 400 keys, with no error.

**Cause.** The [first design](../walks.md) had a node list a shard if the cluster *remembered* a reason to: a former node, an owner that is down now. Each of these nine bugs is a reason that
was forgotten or never recorded.

**Fix.** The burden of proof is turned round. A node leaves a shard to another only if it has itself *seen* the shard stay at one address, up, since `longest_walk` before the walk began on it
(`resp/whereabouts`). It looks at its map once a second and at each page. A shard needs two epochs to leave and return, so a gap in the numbers counts as a move. So does whatever happened before
the process started, unless the shard is in its first epoch. Nothing rests on etcd or a disk, and no format changed. Backups come and go in the clients' list with no new epoch, so for them
any change of the map counts.

A cursor remembers when its walk began and which shards are done. The walk ends only when no shard is left that the rule names, so it goes back for one that moved behind it, and can't go round for ever.
A forgotten cursor starts a walk of every shard, and says so in one of its bits, so that happens only once.

Controllers still record former nodes, which nodes of 0.2.0 need during an upgrade.

**Tests.** `Walks.AWalkOutlastsLongestWalk` and three more fail without the fix; `ShardElsewhere.*` has the rule's parts. The probe and every fault run of the simulator now walk
the owners or the backups all the time (`probe/walker`): 300 seeds ended 1,081 walks, all whole.

**Cost.** Repeats. A shard that has moved is listed by every write node for `longest_walk`, and not by two. After a rolling restart a walk over N write nodes gets each key N times, for a day. Backups list
every shard until the map has been still for that long. Time was not measured.

**What we set aside.** Recording addresses and times in etcd, which is one more memory to lose. Starting a cursor again at each change, which never ends in a large cluster. Listing everything everywhere always, which is whole
in every case but multiplies each walk of a quiet cluster too.

**A client that only walks.** Nothing redirects it, so it keeps its list of nodes for as long as it runs, and a day after a node had joined each of its walks missed that node's keys. Such a client keeps its
connections too. So a node now goes on listing, to each connection, every shard that was its own at some time during it (`Walks.AClientThatStaysConnectedKeepsItsListForLongerThanLongestWalk`). Those
connections get such keys twice or more until they end.

**What is left.** `SCAN 0` on a new connection, more than `longest_walk` after the client fetched its list, is the same bytes as a new walk's. Answering it with more, or with an error, would do so for every walk. And if a node leaves after the last page of all the others, and the client
then skips it, no node is asked anything more. Only listing everything always would cover those, which gives up that a quiet cluster lists each key once.

`test_a_walk_is_whole_though_it_reaches_a_node_later_than_longest_walk` and
`test_a_walk_is_whole_though_its_last_node_leaves_before_its_turn`, in `tests/known/test_scans.py`, show those two, and
are expected to fail.
