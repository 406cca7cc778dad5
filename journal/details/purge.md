# Erasing data

Area: storage. Kind: reference. State: as of 016d6a7b.

A deletion, an overwrite or an expiry hides a value at once, but its bytes may stay in the nodes' files for good.
`tercet purge` returns once nothing that was deleted, overwritten or expired before the command is left in the logs, tops or deep files of any node.

```sh
tercet delete --dir cluster --prefix '{customer-17}'
tercet purge --dir cluster
```

A purge rewrites every table, and every file of large values that holds a dead one. So collect deletions, and purge once for all of them, say each night.
The cluster serves meanwhile, and the merges keep [their usual pace](deep.md#merges). It needs `tercet upgrade` to version 3.

It is safe to interrupt the command and run it again. Each run covers all that was erased before it, and skips the shards that have not changed since their last purge.
A command that is still waiting when another starts ends together with that one.

## What it does not erase

The command fails, and names the nodes, while `set-aside/` or a node that is no longer listed may hold data.

| What | What to do |
|---|---|
| The [archive](../../docs/archive.md) | Wait until `--keep-for` has passed, and the bases from before the purge have gone. |
| Old versions in the archive's bucket | Give the bucket a [rule that expires them](#a-bucket-with-versions). |
| Snapshots | Delete those from before the purge. |
| Files in a node's `set-aside/` | Delete them, once you [no longer need them](salvage.md). |
| The key of a deleted or expired row that [remembers its version](../../docs/commands.md#versions) | Purge again after `keep_versions_for`, or keep personal data out of keys. No value is kept. |
| The folders of a node that was removed while it was down, could not erase them, or ran a release before 0.5.0. So too those of a node that is down, and that a restored etcd has forgotten | Erase its data folder and its `--wal-dir`, and run `tercet confirm-erased NAME`. Or start the node again. |
| Images of disks | Erase them. |
| A [standby cluster](../../docs/archive.md), and exports | Purge the standby once it has followed the deletion. |
| The blocks of removed files, and processes' memory | Encrypt or trim the disks. |

## A bucket with versions

Replication and Object Lock need a bucket with versioning, where a removal only hides an object. Purged values then stay for good, and the bucket grows without bound.
`archive start`, `purge` and status say so once a backup has written to such a bucket. They can't see its rules, so they go on saying it after you have added this one:

```json
{"Rules": [{"ID": "tercet", "Status": "Enabled", "Filter": {"Prefix": "prod/"},
            "NoncurrentVersionExpiration": {"NoncurrentDays": 1},
            "Expiration": {"ExpiredObjectDeleteMarker": true}}]}
```

Give it to `aws s3api put-bucket-lifecycle-configuration`, with the place's prefix. A value then leaves that many days after the archive has removed it, or when its lock ends.

## What holds it up

The command prints how many shards are merged, and which nodes it waits for.

| It waits for | Until |
|---|---|
| A listed node that does not answer, even one with no shards | It is started, or `tercet remove` has forgotten it |
| After etcd was emptied, an absent controller | It is started, or `tercet confirm-nodes` says that every node with data is up |
| A shard that does not serve, is being restored, or does not [know the time](time.md#the-clusters-clock) | That ends. `tercet status` says why |
| Room for a shard's tables, on its merge node and a second holder | There is room. A purge starts no merge that would not fit. It moves large values in slices that keep every disk short of [full](sick-nodes.md#full-disks). If a disk is within one table or file of that, it takes each step when the last has given its room back, and writes may wait or be refused meanwhile |
| A gateway that has died with a write under way | Its [receipts](receipts.md) are forgotten, after 30 s, since a reply may hold a value |
| Log that is held for an archive that lags | The archive has it, or is stopped. A drain waits too |
| Files that the archive is uploading as a base | That upload ends |

## How it works

The leading controller asks every listed node a few times a second (`control/admin/purger`). Only the manifests store anything, so any process may restart at any step.

1. **Cut.** Each owner logs the time of day, and fixes a record of its log as the **cut**. It hands all before that over, and then installs a manifest that names the purge (`shard/write/purge_cut`).
2. **Merge.** The merge node merges all runs that begin before the cut. The manifest then lists the value files that have dead values, and further merges reclaim those (`deep/common/erasure`). Any merge that does this work counts.
3. **Drop.** Each node waits until it has that clean manifest or has given the shard up, and has no log record or top from before the cut (`node/self_purge`).
4. **Sweep.** Once that holds on all nodes, none can give old data to another. Each then moves its live log records to new files, removes its spare segments, and lists its folders until every older file has gone or is named by a clean manifest or top. It syncs last, so a power cut brings nothing back (`node/old_files`).

The purge ends when, in one round, every shard's owner reports its clean manifest and every node has swept. Each node also names the nodes that it has ever seen and the leader does not list, since etcd and the controllers' folders may be older than those (`node/known_nodes`). It forgets one only when a leader says that its folders are erased.
Saved manifests need no step, since they hold no key and no value.

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### Erasing data

A purge rewrites most files, so run it once for many deletions, say each night. The cluster serves meanwhile, and it is
safe to interrupt the command and run it again. It prints what it waits for, such as a node that is down, an archive
that lags or room on a disk. Just after `tercet delete` or `import`, it first waits up to 30 s. It fails while a
`set-aside/` folder or a removed node may still hold data.

### Purging

A [purge](../../docs/security.md#erasing-data) fixes a cut in each shard's log, hands off all that came before it, and merges those
runs until no file has a value that was dead by then. Once no node has older records to give to another, each rewrites
its log and deletes its older files. Only manifests record the progress, so any process may restart at any step.
