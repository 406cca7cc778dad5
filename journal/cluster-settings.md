# Settings that belong to the cluster

Area: control. Kind: decision. State: current.

## The problem

Each process read its own flags. One write node of three with `keep_versions_for=0s` let 98 of 300 stale messages bring deleted keys back, and status was healthy
([the bug](bugs/one-node-forgot-versions.md)). Controllers with different `backup_copies` or `least_zones` changed the placement at each change of leader.

## Which settings

A setting is the cluster's if it decides what a client is told, or how many copies its data has. `src/base/settings_table.cc` says which.

| Setting | Verdict |
|---|---|
| `keep_versions_for`, `direct_clients` | They decide answers. |
| `backup_copies`, `least_zones` | They decide what a lost machine or zone takes with it. |
| `request_timeout` | It stays with the node. It decides how soon a refusal comes, and any request may be refused. It also enters a deadline's margin, but there the acknowledging owner's own value is the right one. |
| `suspect_after`, `hand_off_after`, `scrub_every` | They stay. They decide how soon something is done, and no answer rests on that. |
| `large_value_bytes` | It stays. Each stored value says which form it has. |
| Sizes, rates and threads | They stay, since machines differ. |

## Where they live

The options were reasoned about and not built.

| Option | Verdict |
|---|---|
| Refuse a node that differs | No value could ever change without a stop, and a slip in a file would become an outage. |
| Only in etcd | etcd may be lost or go back, and everything else in it is rebuilt from the nodes. |
| In each shard's log | It is exact, but needs a new record, and a node with no shard must know `direct_clients` too. |
| In the answer to a node's report | That was the first plan. But a map can give a node a shard while that answer is lost, and it would then delete by its own value. |
| **In etcd's record of the cluster, in the map, and in a file on each node** | Chosen. The record also holds the version, so the upgrade stores both at once. |

Each value has a revision, and copies are merged by taking the later value of each setting. A plain counter was not enough: after etcd goes back while the nodes are down, a new change
would get a number that an older one has passed, and lose when they return. So a revision is at least the leader's time of day, as a salvage's epoch is
(`AnOldEtcdUndoesNoChangeAndAnOldNodeNoLaterOne`). That can fail only if that leader's clock is also behind the lost change.

The node's copy is `node/settings`, and not a field of `node/identity`. Rewriting that file in a folder that was emptied under a running node would vouch for a log that is gone.

## The first values

People give `--set` to the controllers, to the nodes or to all, and 0.3.0 read each setting in only one of those places.

- A new cluster hears every process that was given a value, and takes the safest. If no controller was given one, a write node's default counts too. Otherwise one node with a
  slip would decide for all, which is the same bug at another moment.
- An upgrade hears those whose value 0.3.0 went by, so nothing changes that was in force. Nodes that are down count, since etcd keeps what each was given.

Until `tercet upgrade`, each process goes by its own flags, since a node of 0.3.0 would. `config set` is refused until then.

## What a later flag does

Nothing, beyond a warning in the log and a line in `tercet config get`. Letting a restarted controller's flag win would undo `config set` at the next change of leader.
So operators who restarted the controllers with `least_zones=1` now run `tercet config set least_zones=1`, and the messages say so.
