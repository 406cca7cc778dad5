# The owners' lease

Area: control. Kind: reference. State: as of 016d6a7b.

A node that seems down may only be cut off. An owner that is cut off together with another member of its log can go on acknowledging writes, and can't learn that
an operator has given its shard to others with `tercet salvage --accept-loss`. The lease closes that gap: an owner stops unless controllers renew it, and that
command waits until the lease of every silent owner has run out. Nothing else waits for it, and no failover rests on it.

The lease applies from `tercet upgrade` to version 3 on.

## Holding it

A write node's lease lasts 15.5 minutes from when it asked. Without one, the node commits nothing and confirms no read, so its shards' backups stop answering too.

| Who renews it | When |
|---|---|
| The leading controller, alone | With each answer to a report, if a quorum of etcd has vouched for its term in the last 20 s |
| A majority of the controllers in the node's `--control`, with no etcd | Once a second, after the leader has not done so for 5 s |

So give every node the addresses of all controllers. A controller on an empty folder counts toward a majority only after a leader has spoken to it. A write node that restarts has no lease until a leader answers.

| While nobody renews it | What shows |
|---|---|
| After 1 minute | The node logs the time that is left, once a minute. `tercet_node_lease_seconds` counts it down, and so does `tercet status` if a controller that the node reaches answers |
| After 1.5 minutes | The alert `TercetLeaseRunningOut` fires |
| After 15.5 minutes | Reads and writes get `-CLUSTERDOWN the owner's lease has run out`, and the node's `/health` says the same |

Service resumes within seconds of the next renewal, with no change of epoch.

## Waiting for it

The leader counts 17 minutes from the last moment at which a silent write node can have been renewed. So a node that died long ago costs no wait.
Status and the command name the nodes and count the time down. If the nodes return meanwhile, their shards go on and lose nothing.

| What the leader can't know | What it assumes |
|---|---|
| What an earlier leader renewed | Everything, until this one took over |
| What a controller renewed before it restarted | Everything, until then |
| What controllers that it can't reach renew | Everything. If they are a majority, the time does not run |
| Whether a node that etcd has forgotten still runs | It does |
| Whether a process runs on after another has taken its name | It does, unless the new one has its address on the same boot of the same host. etcd keeps the last eight such processes of each node |

A refused connection proves nothing, since a firewall can cause one. `--switched-off` is the operator's word that no silent node runs, and skips the wait. The salvage still waits until the controllers that answer have stored its marks.
The leader does not take that word while it can reach such a node, or while other controllers renew its lease. It refuses the salvage if the node answers to a leader on another etcd.

When the time is up, the leader gives each shard a **mark**: an epoch number above all that the shard can have had. Every renewal carries the marks, and covers no epoch at or
below them. The salvage begins once a majority of the controllers has the marks on disk, and every write node that reports has taken them. `models/lease.pml` checks these rules.

## What controllers keep

Each controller stores the marks, the list of nodes and the orders about them in `controller/keepsake`. The leader compares its own with the others' once a second.
They stand in for an etcd that is emptied or goes back:

- A mark that etcd lacks stops the history that was given up. The shard waits for the salvage's own nodes, or for another salvage.
- A node that etcd lacks is listed as down, so the leader does not believe that it has heard everyone. It stays until it returns, or `tercet remove` forgets it.
- A drain goes on, or stays called off, as it was last ordered. A [purge](purge.md) still names the nodes that were removed with their data.

A leader that finds no keepsake acts only once every listed write node has shown an earlier leader's lease, or after `tercet confirm-nodes`.

## What it assumes

- Clocks run at most 2% fast or slow. A node goes by whichever of its boot clock and its wall clock has advanced more, since a paused virtual machine's boot clock may stand still.
  A jump of its wall clock does not count once half of the machines have shown that theirs did not follow, which takes about a second in a small cluster.
  If most wall clocks jump ahead while no controller renews, the lease is shortened by as much, since that is just how a pause of those machines looks.
- Each address in `--control` leads to one controller, and to the same one from every host.
- The cluster has one etcd. A second control plane, started on a copy of a controller's folder beside a first that still runs, can't know what the first renews for nodes that it does not reach.

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### The owners' lease

The leader renews it with each report. If etcd is down, a majority of the controllers can renew it instead. Before a
salvage gives a shard away, most controllers store an **epoch floor** for it, and no later renewal covers an epoch below
that.
