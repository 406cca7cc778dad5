# The full notes of releases 0.1.0 to 0.5.0

Area: tools. Kind: reference. State: as of 016d6a7b.

## 0.5.0

### To upgrade from 0.4.0

1. Check the table below.
2. [Restart each process](../../docs/runbook.md#restart-or-upgrade) on the new program, one at a time. Reload the gateways, restart any `restore --follow`, and load the new `alerts.yml`. Until the next step you can go back.
3. Run `tercet upgrade` at each site, which raises the formats to version 4. A site heeds the fence of a take-over only after it.

| What changed | What to do |
|---|---|
| After a power cut, a shard waits for a member of its log that stays away, or returns empty or on an image. It used to go on after 45 s, and could lose a write. | Start the node, or run `tercet salvage`. `tercet config set trust_disks=true` brings the old way back, with its risk. |
| If no controller has its folder and any write node has stopped, the cluster waits. | Start every node, and run `tercet confirm-nodes`. |
| After a loss of etcd, nodes that are down stay listed. | `tercet remove` those that are gone for good. |
| A program that loses a connection to a gateway with replies unread, or in a transaction, has its [writes to those slots refused](../../docs/clients.md#timeouts) for ten seconds. | Use `IFNEWER`, which passes, or a timeout above the gateway's deadline. |
| redis-py raises a plain `ResponseError` for a gateway's `-LOADING` and `-READONLY`. | Match errors by their first word. |
| `tercet promote` needs the source's `demote`, and a follower needs the right to write to the place. | Without a demotion, give [`--take-over` or `--drill`](../../docs/archive.md#switch-sites). |
| The cluster does not follow a step of most clocks by itself. While it [doubts the time](time.md), it refuses what depends on it, short relative expiries among that. | Alert on `time-in-doubt`. Set the clocks right, or run `tercet confirm-time`. |
| A cluster that was restored with `--standby` does not open by a plain `promote`. Until the source has had `tercet upgrade`, a take-over from it is refused. | Give `--drill`. For the take-over, run `demote` or give `--now`. |
| A snapshot that 0.4.0's `tercet snapshot delete` removes counts as missing. | Delete it again with this release. |
| `tercet snapshot create` reads all that the snapshot needs. The first after a purge also copies the rewritten files. | Allow it that time. |
| `memtable_bytes` is 256 MiB by default, and no longer follows the machine. That costs about a sixth more CPU under heavy writes. | Set it to `4GiB` on large machines. |
| Holders keep up to 1.25 GiB and one shard's tables free for merges, in `node/merge-reserve`. Writes are slowed by their room. | Allow for that. Delete the file if you go back to 0.4.0. |
| Nodes in containers of under about 900 MiB refuse the largest requests. | Give them more memory. |
| At a node, `READONLY LOCAL` asks the owner, as `READONLY` does. | For reads that spare the owner, use a gateway. |
| A client that never pauses after a gateway's refusal gets a write [left out](../../docs/commands.md#pipelines) with `-UNCERTAIN`, and then service. `-READONLY` and `-LOADING` count as refusals. | Pause before a retry. |
| A connection that is reset just after a write fences its program. Jedis before 5 closes that way. | Have it call `quit` first, or upgrade it. |
| Orders need an [admin key](../../docs/security.md) in new clusters. Creating one beyond loopback takes `--admins-file` and `--etcd-cert-file`, or `--insecure`. | For an existing cluster, make the key as in the runbook, and add `admins_file` before the restarts. Take it out before you go back. |
| `tercet purge` fails while `set-aside/`, or a node that was removed with its data, may hold erased values. | Erase that node's folders, and run `tercet confirm-erased NAME`. Each node that 0.4.0 removed needs that once. |
| `tercet purge` and `tercet remove` wait for an archive that lags. | Mend the place, or run `tercet archive stop`. |
| A plain `tercet promote` fails if the cluster is open already. | Don't repeat it after a success. |
| `tercet salvage` waits up to a minute for its shards to serve. If one does not, it names the cause and exits with 1. | Allow it that time. |
| `tercet check` judges fences as for clients on the gateway's machine. | Give `--remote-clients` for a history of others. |
| A connection that opens in the ten seconds after a gateway's crash has its first transaction refused, or aborted if it has a watch. If a client of that gateway has ever paused inside `MULTI`, its first write is refused too. Each watch that a stop, a crash or a kill cut off, and each `MULTI` that a stop or a kill cut off, costs one refusal on its slot within ten minutes. | Try it again. |
| After fast clocks are put right, a relative expiry is refused if it ends before the time that its shard logged. It used to last too long. | Give a longer one, or wait. |
| In an overload, a connection that has only written is slowed, and never refused. | Send `PING` first to get refusals. |
| Admin commands refuse two different values for one flag. They used to drop the first. | Run the command once for each. |
| Nodes follow a leader that their `--control` does not list, and whose etcd has other addresses, only on an operator's word. | Run `tercet confirm-nodes`. |
| `tercet verify` fails while a node that it must check runs 0.3.0 or older. | Upgrade that node first. |
| `tercet import` stops at a CSV row that equals the header, and fails on an empty file and on an export that lacks its start or its end. With `--redis` it needs the right to `TIME`. | Take later headers out of joined files. Give `--part` for a piece of an export, and for one with no rows unless this release wrote it with `--out`. |
| `tercet import` and `tercet delete` stop if a write stays in doubt for a minute. They used to send it again. | Go on as the message says. |
| A take-over by a standby with fewer shards than its source is refused if it would drop archived writes. | Follow with the source's number of shards, or give `--now`. |
| A write whose absolute deadline has passed, or is near, waits for a round trip to half of the machines. Near is 4 s with up to 15 machines, 54 s with 100, and 8 minutes with 300. | Allow it that time, or use relative expiries. |
| `tercet restore` fills a shard that a salvage has emptied only at a standby. | Begin a plain restore again, in a new cluster. |
| At a closed site, a shard that a salvage has emptied answers `-LOADING`, and fails scans and exports. A second `restore` fails if a salvage accepted a loss in its slots. | Fill it with `restore --follow`, or promote the site. |
| After a loss of etcd, `tercet purge` waits for every controller. | Start them, or run `tercet confirm-nodes`. |
| From another machine, `/health` gives its causes only to a user with `+status`. | Go by its status code, or log in. |
| There are [limits](../../docs/commands.md#limits) on the work of one request. | Split a request that is refused. |

### Lost data, fixed

- A shard could go on without the last copy of a write, and a salvage could give up records that a log still had.
- A deposed controller could renew leases for ever, so that owners outlived a salvage.
- `tercet verify` could pass what it had not checked, and a dead data disk could pass for healthy.
- The archive could stand still, go back, take a copy's rows or get holes, while status, `demote` and `snapshot verify` called it sound.
- A switch of sites could lose writes, and both sites could take writes after one.
- Wrong, slewed, stepped or corrected clocks could expire keys early, and replace the archive's past. So could a `confirm-time` just after a correction.
- A move to a `--wal-dir` that was too small could cut the log short. A salvage could drop a hand-off that a holder had.
- Restarts during an outage of the place left a hole in the archive, and `snapshot create` could succeed over a damaged file.
- A copy's controller could lead the original's nodes.
- A second `archive start` cut `--keep-for` to a day. Imports could drop rows or trim values, and a power cut could undo a finished export.
- `tercet import` and `tercet delete` sent rows again that had run or may have, over later writes. An export that was cut short could import with success.
- A purge or a removal could leave a hole in the archive, and a salvage could open a standby or a demoted site.
- A salvage could give up a former member's log behind a broken link, a holder that came up while it waited, or the sound inputs of a lost merge.
- A peer with a full disk saved no marks, so a rollback could go unnoticed. A salvage could give up what a holder had, if that had missed two plain salvages.
- If one shard lagged for longer than `--keep-for`, the archive had no second left that could be read. It now grows meanwhile.
- A standby stopped following a salvaged shard while another of its source was down, or any shard if the clocks were also set back. A take-over into fewer shards dropped archived writes.
- `archive start` and `snapshot create` took over a place that had lost its label, and held another cluster's archive.

### Wrong answers, fixed

- Through a gateway, libraries could apply a write twice, apply half a transaction, or run one without its watch. A write could pass a refused one.
- Old values could return, or shards start empty, after the loss of etcd and the controllers' folders.
- Expired keys could return after a long stop, or after `keep_versions_for` was lowered. A scan could show an expired key, or skip a live one.
- A lock that was taken while the time was in doubt could outlive its deadline by the doubt. After a step back, several clients could get one lock. A direct local read could be stale.
- go-redis 5 could get another command's reply after an outage.
- A `SCAN` walk could miss keys after a switch of sites, or never end.
- A restore could take another second than the one asked for, and an import from Redis could move deadlines.
- A key that was renewed at its deadline could vanish from a standby or the archive for a second.
- `tercet confirm-time` could succeed and confirm nothing. `DBSIZE` at a node could miss a shard.
- A `confirm-time` that most machines had missed was undone by restarts of the others.
- A deposed owner's receipt could make `READONLY LOCAL` too stale.
- A repeat could pass the fence if a child had inherited the socket, or beside a frozen or much older process of the gateway. A crowd of lost connections made a gateway forget a lost watch.
- After a gateway's crash, a write to another key let a transaction run without its watch. A write could pass a transaction that a full node had refused, or a closed cluster's refusal.
- A gateway ran the waiting writes of a client after `CLIENT KILL`.
- The late rest of a `MULTI` could run alone after a gateway's crash or stop. A transaction could run without its lost watch if it wrote nothing, or if its library connected again late.
- A follower could fail to leave its fence after a salvage.
- A read could pass a large write that was in doubt. Hung uploads could hide a take-over from its source, and `restore` could fill a lost shard of an open cluster with old rows.

### Security, fixed

- A gateway let other machines in as a `nopass` user, and its reload could turn a user into the default one. A removed user could go on reading.
- Metrics could open while etcd was down or restored, and a password could show in logs and on `/health`.
- After a purge, erased values could stay on a removed or forgotten node, in a `--wal-dir` that was given up, and in later snapshots.
- `CLIENT KILL` missed the TLS clients of a gateway's earlier process.
- Any node's secret allowed every admin command, and any node could write to etcd. To keep nodes out of an existing etcd, give it [an authority of its own](../../docs/security.md).
- Deleting a place's last snapshot left its data there.
- `tercet promote --take-over` with no admin key fenced the source before it was refused. `archive start` and `snapshot create` labelled a place before they were.

### Outages, fixed

- One transaction, one `CONFIG GET`, or pipelines of `PREFIX` or `DELPREFIX` could fell write nodes, or stop a shard for good.
- Wrong passwords could shut right ones out, and a gateway could lose the cluster with the node that it was first told of.
- Expiry and deletion did not free a full disk, and small holders refused overwrites. Nodes and gateways kept the memory of past bursts, or passed a container's limit.
- A loss of etcd dropped or revived a drain. `tercet remove NAME --cancel` now calls one off.
- Shards waited behind broken links or a hung log though enough nodes were up, and `status` and `salvage` counted nodes that had just gone.
- With many backups and a slow S3, a standby and the sweep never caught up. A standby stalled when its source's clocks went back.
- With many shards, hand-offs came later than `hand_off_after`.
- The loss of one of two zones could stop reads in the other, and a key of etcd that could not be read stopped the leader.
- Long or large scans were refused needlessly, and reads that waited for slow holders swelled write nodes.
- A node could not start beside a program that kept filling its disk, nor be removed behind a broken link.
- A slow node regained its shards too soon, a busy one had to start its takeover again, and one slow sync could halve the rate of clients.
- Commands could not reach a cluster that was 300 ms away.
- A backup that could get no files kept its shards, and status did not name a role's only node when it was slow.
- A watched transaction with a large reply could abort needlessly, and a relayed question could end a shard's epoch.
- Paced scans, and the commands behind them, failed in a resize, a failover or a rolling restart. Those of closed connections held up their user's others.
- A pipeline of `CONFIG GET` stalled a gateway's other clients. A frozen owner forgot its receipts as it woke, and a take-over that was refused at once could close the source.
- `tercet verify` called a whole log behind while a change of epoch waited for a dead machine. While etcd was rebuilt, `demote` said that the archive was off, and `remove` could refuse and then drain the node.

## 0.4.0

### To upgrade from 0.3.0

1. Check the table below.
2. [Restart each process](../../docs/runbook.md#restart-or-upgrade) on the new program, one at a time, and load the new `alerts.yml`. Until the next step you can go back.
3. Run `tercet upgrade`, which raises the formats to version 3. It keeps the settings in force, takes the safest value where processes disagree, and prints which. Gateways, expiry, the archive, restores and purges need this step.

Your programs go on as they are. To switch them to the gateway:

4. [Start a gateway](../../docs/deployment.md#gateways) on each application host, and point its programs at that.
5. Run `tercet config set direct_clients=false`.

| What changed | What to do |
|---|---|
| The default of `memtable_bytes` [follows the machine](memory.md#the-default-for-memtables). It was 256 MiB, and is now up to 4 GiB for each write node and backup. | Check that the machines have room, or set it to `256MiB` before step 2. |
| `--expected-nodes` is gone. A controller that remembers a cluster warns of it, and any other does not start with it. | Take it out of units and config files. For a new cluster, run `tercet create` once; `--nodes N` waits for that many nodes. |
| From another machine, the status page and `/status.json` [need a user](../../docs/security.md#status-and-metrics) with `+status`. So does `/metrics` in a new cluster. | Give the controllers and nodes a [users file](../../docs/security.md#users). An upgraded cluster's metrics stay open until `tercet config set open_metrics=false`. |
| A running process reads its secret file again when it changes. If you replace the secret outright, the process is cut off within seconds. | Don't edit the file ahead of a stop. Follow [these steps](../../docs/security.md#changing-the-secret), which need none. |
| A backup that is down [keeps its shards](control.md#waiting-for-a-backup) for up to ten minutes while their other holders are sound, and copies only what it missed when it returns. Status is not healthy while another backup could take its place. | If it won't return, `tercet remove` it before you wait for `Healthy`. |
| `tercet control` and the package create 1,024 shards by default. Existing clusters keep their number, and `tercet local up` keeps 64. | For another number, give `--shards`. |
| A write with the read-only password gets Valkey's text after `-NOPERM`. | Match errors by their first word. |
| Nodes of a new cluster serve data only to gateways. `tercet local up` starts one at `--port`. | For the old way, give `--gateway 0 --set direct_clients=true`. Existing clusters keep `direct_clients=true`. |
| Every node's `SCAN` lists all keys of the cluster, and `longest_walk` is ignored. | Walk one node, or use a gateway. From 0.2.0, upgrade by way of 0.3.0, or don't walk meanwhile. |
| `keep_versions_for`, `backup_copies` and `least_zones` belong to the cluster. A later `--set` of one is ignored, with a warning. | Keep your flags until step 3. Then use `tercet config set`. |
| Write nodes hold a [lease](lease.md), and stop serving after 16 minutes in which no controller could renew it. | Run three controllers, and watch `TercetLeaseRunningOut`. |
| `tercet salvage --accept-loss` waits up to 17 minutes for the leases of silent write nodes. | Add `--switched-off` if you know that those nodes are off. |
| A node with no `--machine` or `--zone` takes those of its host's other nodes, and a machine is in the zone that most of its nodes are given. Names that differ only in case or stray characters are one name. | Nothing. Such a node may start again by itself, once. If that leaves fewer machines or zones than you thought, status says so. |
| An empty folder with no `--name` no longer takes a listed node's name, and gets `-2` after it. | After you replace such a node's disk, `tercet remove` the old name. |
| `tercet verify` asks every node, and fails while one is down. | Name what you are about to replace with `--without`, which also takes a machine. |
| If a zone's only holder is full, writes are refused at the debt limit. | Add room or delete keys, or set `least_zones=1`. |
| Requests that wait too long for a node's or a gateway's CPU get [`-OVERLOADED`](overload.md). | Treat it as before: the write was not applied, so back off and repeat it. |
| A frozen or cut-off node fails over up to 5 s later if it, or most nodes, stalled in the last 10 s. A killed process fails over as fast as before. | Leave the nodes spare CPU. |
| With over 64 shards on a write node, quiet shards [hand their writes over](top.md#whose-turn-it-is) less often, and deleted data leaves the disks later. | Nothing, or lower `hand_off_after`. |

### Added

- `tercet gateway` lets plain and cluster [clients](../../docs/clients.md) work with their default options. A move, a failover or overload is a pause, and never a redirection or a closed connection.
  `SCAN`, `DBSIZE` and `INFO` cover the whole cluster, and backup reads never go backward on any connection of a pool. A restart of the gateway closes no connection.
- A write that is in flight through a gateway when its owner dies or its link breaks is applied once, and [gets its true reply](receipts.md). `-UNCERTAIN` remains mainly for outages that outlast the deadline, and for a gateway's own crash.
- If a library times out and sends its pipeline again through a gateway, the repeat's writes get `-UNCERTAIN`, and are not applied twice.
- Keys can [expire](../../docs/commands.md#expiry). `SET` takes `EX`, `PX`, `EXAT`, `PXAT` and `KEEPTTL`, and there are `SETEX`, `PSETEX`, `GETEX`, `PERSIST` and the `EXPIRE` and `TTL` families.
  After a stop or a clock jump of more than a day, status shows `time-in-doubt`, and no key expires by those clocks until `tercet confirm-time`.
  After a start without most machines it shows the same, and commands that meet a key that may have expired are refused.
- [`WATCH`](../../docs/commands.md#transactions) and `UNWATCH` work, so each library's usual check-and-set loop does. A failover costs the loop one more round.
- `DELPREFIX` and `DELRANGE` delete up to 65,536 keys of one `{tag}` atomically. `PREFIX` and `RANGE` take `NOVALUES` and `WITHVERSIONS`.
- The commands `DELIFEQ`, `SETNX`, `MSETNX`, `GETSET`, `GETDEL`, `APPEND`, `GETRANGE`, `SUBSTR`, `SETRANGE`, `INCRBYFLOAT`, `TOUCH`, `TIME` and `ROLE` are new.
  The error for another data type, a script or publishing says that it is left out. A nested `MULTI` gets the error of Valkey 9.
- `tercet archive start` keeps the cluster's [history](../../docs/archive.md) in a shared folder or an S3 bucket, and `tercet snapshot` saves and checks single instants there. Status and the metrics show its lag.
- [`tercet export`](../../docs/export.md) writes keys to a file, with their versions and deadlines. With `--from` it reads a snapshot or a past second, and needs no cluster.
- `tercet import` loads such a file, CSV, or the strings of a Redis server. With `--missing` it undoes a deletion. Programs can use the commands behind the two, `EXPORTFROM` and `IMPORT`.
- `tercet delete --prefix` deletes keys across all slots.
- [`tercet restore`](../../docs/archive.md) fills an unused cluster of any shape from a snapshot or a past second. Its clients get `-LOADING` meanwhile.
  With `--standby` the cluster then serves only reads, and with `--follow` it keeps up with the archive. `tercet demote` and `tercet promote` switch sites, or change the number of shards, with nothing lost.
- [`tercet purge`](purge.md) erases all that was deleted, overwritten or expired before it from the files of every node, while the cluster serves.
- `--users-file` takes [users](../../docs/security.md#users) as Redis ACL lines, with key patterns, several passwords, `scan-rate=` and `backups-only`. It is read again when it changes.
  `ACL` has `WHOAMI`, `USERS`, `LIST`, `GETUSER`, `DRYRUN`, `CAT` and `LOG`. `tercet bench`, `probe`, `export`, `import`, `delete` and `status` take `--user`.
- `CLIENT LIST`, `CLIENT KILL` and `SLOWLOG` help to [find the cause](finding-the-cause.md) of a load, at gateways and nodes. So do metrics for each command and user, and a Grafana dashboard in the package. `hottest_tags` in status counts reads too.
- `INFO all` has `commandstats` and an estimate of the number of keys, so the Redis exporter reports both.
- The cluster's setting `garbage_percent` (25, up to 100) trades room on merge nodes and backups for fewer disk writes.
- `tercet node --wal-dir` keeps the log on [a device of its own](../../docs/runbook.md#give-the-log-its-own-device). Move the log back before you go back to 0.3.0.
- `RESET` keeps a library's name, and a null array in place of a command is passed over, as in Redis.
- Status names every reason why it is not healthy, and its `write_limit` says why a node's writes wait.
- `tercet config get` and `set` show and change the settings of the whole cluster, with no restart.
- After a power cut, a shard whose third member stays away serves by itself after about 50 s. If that member returns with a write that the shard lacks, `TercetWritesLost` fires.
  This has a price: if a second disk has also lost its last second, such a shard can lose a write, where 0.3.0 waited for an operator.
- `tercet prepare-image` prepares a folder that comes from a disk image. With `--copy` it gives a copy of a cluster an id of its own.
- `SCANFROM` and `COUNTFROM` page through one shard.
- `tercet check` and `tercet probe` know expiry, watched transactions and range deletions. `check --gateway-deadline` fails a history in which a gateway gave `-UNCERTAIN` sooner.
- `tercet bench` has `--expire-after`, `--busy-share` and `--blocks-in-turn`. With `--rate` it keeps up to a million requests on a connection, where it kept 10,000.

### Faster

- Pipelined writes and `GET` take less CPU, above all with many shards. Repeated `EXISTS`, `STRLEN`, `TYPE` and `GETVERSION` are answered from the owner's cache.
- Recent writes stay in memory until they are handed over, and hand-offs and merges go at an even pace. Backups are no longer sent large values twice.
- Streams of writes need fewer syncs. In return, a write of a thin stream may wait up to 4 ms at a gateway, and one of a stream over hundreds of shards up to 12 ms at its node.
- Before a planned move, the owner hands its recent writes over, so the new owner has little to replay. A starting node checks its log on several threads.
- With many shards, failovers, restarts and resizes take less CPU. A busy cluster moves shards more slowly, so a resize takes longer and requests wait less.
- While a write node takes writes, it runs scans in short slices between them. A range over keys without tags no longer searches every shard twice.
- With many shards, the first scans across shards after a start or a failover slow the writes much less. They may wait up to a second for the directory of tags.
- Uneven overwrites of large values write less to the disks, and their hand-offs cost backups less CPU. A cold `GET` takes fewer disk reads when indexes and filters don't fit in the cache.
- In a new cluster, a backup shares its shards with about eight others, not two, so a lost one's copies return sooner. Copying keeps the link's queue short, so that it hardly slows the writers.
  The wider spread has a price: without zones, three machines that are destroyed at once are four times as likely to hold all copies of some shard.

### Lost data and wrong answers, fixed

- Two copies could lie on one host, if only some of its nodes had `--machine`, or in one zone whose name had a stray space. Flags, addresses, secrets and passwords now mean what they look like, or are refused with the cause.
- One node with its own `keep_versions_for` let stale messages in, and so could wrong clocks. A version's life now counts only measured time, so a stop or a failover lengthens it.
- A timer could delete the last copy of a shard's files. Only verified copies or `tercet remove` do that now. `tercet verify` also reads the logs.
- An owner that a salvage went without could go on acknowledging writes.
- A node on an old disk image, or whose disk had blanked its last write, could vouch for its log.
- An emptied or restored etcd could bring old values back while the nodes that knew better were away. Controllers now keep the list of nodes and the marks of salvages.
- A node whose disk could not read a wide stretch of its log at a start set that segment aside, which lost writes if several members met one outage. It now fails to start, and changes nothing.
- A `SCAN` walk could end normally and have missed keys.

### Outages, fixed

- [Overload](overload.md) of the CPU let requests wait without end. A node now refuses those that have waited for `request_timeout`, and a gateway begins to refuse after its deadline of 10 s.
  Bulk loads such as `redis-cli --pipe` are only slowed, unless other clients are being refused.
- Nodes that were short of CPU were found down again and again, or found slow in turn. Only [a few nodes of a role](sick-nodes.md) can now lose their duties for slowness.
- A surge of reads on slow merge nodes and backups made the cluster collapse. Scans across shards that kept failing held up writers.
- With many shards, deletions could take a full holder's last room, so that no merge could free any. The logs of many idle shards could fill a very small debt limit for ever.
- On some virtual machines, page faults stalled a node until it was failed over, as after one `SET` of 16 MiB.
- An empty node on a former address took the name of the node with the data. A removed node passed `/health`, and handed out a frozen map.
- Deleting keys did not free some full merge nodes, and a nearly full backup did not get its shards back after an outage.
- A holder that could save no manifest passed for healthy, and one that returned empty was preferred to one that had the files.
- A node that stopped in order could drop its last reply. A record that was slow to cross a thin link could be copied twice.
- A limit on tasks stopped a node at its first load, and default settings passed a container's limit on memory. Nothing failed over with an etcd that allows only small transactions.
- `tercet salvage` could exit with 0 just after a change of leader, and have freed nothing. It now exits with 1 while any shard does not serve.
- SIGHUP ended a server. A host name whose first address was silent was never reached. A node that had stopped in order was blamed for a slow link.

## 0.3.0

### To upgrade from 0.2.0

[Restart each process](../../docs/runbook.md#restart-or-upgrade) on the new program, one at a time. The formats' version stays 2, so there is no
`tercet upgrade`, and you can go back. Some fixes hold only once every process is upgraded. Then load the new `alerts.yml`.

Check these first:

| What changed | What to do |
|---|---|
| A new cluster is created only on an order, and `--expected-nodes` is never given up on. | Add `tercet create` to scripts that deploy. Take `--expected-nodes` out once a cluster exists. |
| A new cluster beyond loopback needs TLS, an `https` etcd and a secret of 16 bytes or more. Clusters that exist are not affected. | Follow the [runbook](../../docs/deployment.md#deploy), or give the controllers `--insecure`. |
| Libraries no longer repeat `-CLUSTERDOWN`, since redis-py repeated a whole pipeline with it. A tab follows the word, in place of a space. | Catch the error by how it starts, in redis-py as a `ResponseError`, and [repeat the write yourself](direct-clients.md). |
| A slot that leaves a node and comes back may answer `-ASK`. After `-CLUSTERDOWN`, a connection is closed once the slot can be served. | Stock clients handle both. A client of your own must send `ASKING` and the command again, or reconnect. |
| A cluster with several zones takes no writes while only one of them works. | With two zones, set `least_zones = 1` on the controllers to go on in one. Take it out before you go back to 0.2.0. |
| Status is not `Healthy`, and the leader's `/health` answers 503, while a node is down and none can take its place. | Start or remove that node before a script waits for `Healthy`. |
| A power cut that also takes one disk needs a plain `tercet salvage`. On only two machines, losing one together with the leading controller needs `--accept-loss`. | Use three machines or more, or run a controller on a third, to which the lead then moves. |
| A removed process remembers that it was removed, but one of 0.2.0 does not. | Switch off the processes that you removed before the upgrade. |
| A salvage ends with the controller that was asked. | Run it again if status still lists stuck shards. |
| Every write node lists a shard that has moved for `longest_walk`, so a `SCAN` walk repeats more keys. | Ignore repeats. If you changed `longest_walk`, give it to the nodes too. |
| A transaction may compare or return at most 64 MiB of stored values, wherever they lie. | Split it. |
| A disk counts as full earlier, and each node keeps up to 16 MiB in `reserve/`. | Check that no node is close to [full](sick-nodes.md#full-disks). |
| A scan that runs for 4 times `request_timeout` gets `-OVERLOADED`, also within one tag. `SCAN` may give empty pages before its end. | Repeat the scan, which goes on from there. Walk until the cursor is 0. |
| `zone_exposed` also counts write nodes or merge nodes that are all in one zone. | Give each zone a node of each role. |
| Mistakes in flags all exit with 2. The bench's counters are named `bench-count:{...}`. | Correct scripts that expect 1, or that read `count:{...}`. |
| A disk that is lost during an upgrade from 0.1.0 takes a plain `tercet salvage`. | Replace no disk until that upgrade is `Healthy`. |
| With `scaleReads`, a pipeline of ioredis 6.1 or later that begins with a read gets `-ERR` for a read of a key that it has written. It got the old value. | Begin such a pipeline with a write, or use `multi()`. |
| The manual has two more rules for redis-py, whose faults no node can mend. | Turn the asyncio client's retries off, and [fetch the map](../../docs/clients.md) after a transaction's timeout. |
| A time that ends in a capital `M` is refused. | Write `min`, or days. |
| Replacing a disk begins with `tercet verify`, and a change of TLS authority restarts etcd. | Follow the [runbook](../../docs/runbook.md) and [Security](../../docs/security.md#renewing). |

### Lost data, fixed

- Status, `/health`, metrics, alerts and `remove` count only copies that exist now. They said `Healthy` and "fully copied" with holders down, behind or in one zone.
  `single_copy` and `zone_exposed` now cover the log, and shards that do not serve. `TercetSingleZone` and `TercetZoneExposed` are new.
- Writes were acknowledged inside one zone of two, and `remove` let files go into one. It now weighs room by zone and machine, and a draining node stays while it is a shard's last holder in a second zone.
- A lost disk beside an old image, a blanked last write, a damaged list of segments or a changed byte in a log of 0.1.0 brought old values back. The shard now refuses.
  So it does if all its members return on old images, while a controller, etcd, a backup or a merge node knows of a later commit.
- Writes were acknowledged on a log segment that had been removed or emptied, and status counted what it had held.
- Read errors during a start made a node remove its log. The start now fails instead, and a segment with lasting bad sectors is set aside.
- A restart counted a write whose sync had failed as a copy, and a node did not notice that `log/` was mounted late.
- A short fault of a second zone's only holder made it delete its files. Files were also installed in one zone while the other's merge nodes were down.
- Deleting some of etcd's keys could start shards empty.
- A copy of a cluster that was started at other addresses reached the original's nodes, and sent clients to them.
- A [salvage](salvage.md) could be undone by nodes that returned, be repeated by an old etcd, or bring old values back after an earlier one. It could also drop keys that a
  surviving node had. Nodes that diverge from it now set their copies aside and don't answer from them, and a lost file of large values costs only its own keys.
  An owner that a salvage went without stops once it reaches a node that knows of the salvage.
- The scrub reads the disk and not the page cache, finds removed files, and goes on after a restart. A file whose sync failed is never synced again.
- A copy of a shard's files is given up only after the remaining ones are verified, also by `remove` of a dead node. `tercet verify` does that on request.
- Removed nodes that still ran rejoined when etcd was emptied, and an old etcd made `remove` release a node that had joined again. `remove` also refuses a running node with files in `set-aside/`.
- A replaced holder that returned deleted its files even while its shard was stuck for lack of them. The shard now heals from it, and it is released only after the present holders have verified their copies anew.
- A node whose reads of the log all fail, or hang, is named and loses its duties, and its log no longer counts as a copy.
- A start that can't read its saved manifests fails and says why. Errors at a start no longer cost a holder its last whole tree.
- A passing read error, or a lack of descriptors, no longer counts as damage for good.
- A file with a second hard link is never written over, so `cp -al` of a stopped node stays as it was.
- A node refuses a loop device, RAID or volume that rests on memory.
- `tercet bench` reads every key before it overwrites any, and changes no real counter.

### Wrong answers, fixed

- A late pipelined write could be overwritten by the repeat of an earlier one, and reads and writes passed each other behind a refusal.
- One stuck shard made redis-py apply writes to other shards again. So did a pipeline past the limit of 128 MiB, which now keeps its connection.
- A `pipeline()` of ioredis keeps its order through a failover of up to 3 s. Its commands wait for the new owner, and are no longer redirected to the dead one.
- A client that had half-closed lost the end of a long reply.
- A `SCAN` walk could end normally and have missed keys, after a change of address, a lost or old etcd, a restart of a backup, or under node-redis's `scanIterator`.
  It could also when a node's map was older than the client's. A node's last page now waits for the other write nodes, and gives empty pages for about 5 s if one is silent.
- A minority of wrong clocks, or a short jump of most, made deleted keys forget their versions. [Any doubt about the time](time.md) now keeps them longer.
- After a stop of the whole cluster with an empty or old etcd, a few wrong clocks could pass for a majority. Nodes now [remember how many machines there are](time.md#the-clusters-clock).
- `READONLY LOCAL` went backward after `SCAN`, and was stale after a pause of a virtual machine.
- Blank nodes could form a second, empty cluster while the nodes with the data were late. Folders of 0.1.0 now rebuild a blank control plane.
- A transaction's answer depended on where its data lay. A refused `EXEC` left its transaction open.

### Security, fixed

- The runbook deployed in the clear, with an etcd that anyone could write to. It now uses TLS throughout.
- A connection with no password could freeze a node or hold up big commands, and a burst of TLS handshakes got a node failed over.
- One scan, pipeline or transaction could stall a node or take gigabytes, on holders too. Ranges are now read in steps, and large values reserve their memory first, so many at once may get `-OVERLOADED`.
- A large write over a thin link cost its owner its shards, and clients that did not read their slot map held up the others.

### Outages, fixed

- Abandoned changes of epoch piled up until nothing served. A start on unmounted folders blocked shards for good. An orderly stop and one lost disk, or the death of one
  machine of two, needed `--accept-loss`. An old stall made a later move refuse writes.
- Replacing all of a shard's holders stopped its writes and reads. A drain is now suspended, and its node works again, while the rest could not do without it. `remove` refuses if the files
  would not fit, and a hung or full backup no longer blocks it.
- Removed nodes no longer return in status as `unknown-ID`, and an old etcd no longer halts a node whose name had another role.
- A write node that must stop without handing over refuses writes for its last half second, and so cuts none off.
- A node whose disk keeps failing, has no inodes, or hangs in reads, writes or syncs of its tables is named and loses its duties, as does a merge node that can't fetch its hand-offs.
- Failovers go on with an unread stderr, a dead name server, a slow etcd, or a controller's hung disk.
- A leader that is cut from some nodes makes way for a controller that reaches more, and one that most nodes have lost is replaced without waiting for its lease. Running nodes follow a controller that they were never told of.
- A move that is under way ends without a controller, and scans across shards go on.
- Full disks recover by themselves once keys are deleted or room is made, and a node starts on a disk with no byte free. A node on a file system without direct I/O refuses to start.
- Memory no longer grows behind a hung disk, and a backup with one asks another holder or redirects.
- Scans get past any run of deleted keys, and `DBSIZE` counts any number of keys. Pipelined scans behind a `-CLUSTERDOWN` get it at once.
- Overload is no longer reported as `-CLUSTERDOWN`, nor the end of a partition as `-OVERLOADED`.
- In two zones, the death of a merge node no longer stops hand-offs. Holders that return with the only whole files are used again at once.
- An idle shard gives back the space of deleted large values, and no longer logs its manifest again and again.
- Libraries leave a write node that is cut off, and node-redis gets no errors from an orderly stop, which then takes the full 4 s. [The manual](../../docs/clients.md) has tested settings for each library.
- A backup that restarts under load keeps its files, a holder's thin link costs no write node its shards, and a healed partition is not called a slow link. A backup that can't keep up now sheds files after about 12 s.
- A damaged record that a running owner never acknowledged needs no salvage. A destroyed zone and an owner's restart need only a plain one.
- After a restart during a partial partition, a shard goes to a write node that reaches its members and holders.
- Scans across shards are answered while thousands of shards move, as moves that can wait pause for them.
- A backup that stops in order answers reads until the map no longer lists it.
- A backup that is short of room asks owners to hand over early, and one whose link keeps failing gets its files back by steps.
- Full members of one shard stop only that shard, and status counts such shards in `shards.reads_only`. Deletions go on after a failover has taken debt past its limit.
- A node with thousands of shards stays within the formula for memory, and one that large requests keep busy is not taken to be short of CPU.
- `merge_bytes_per_second` holds for large values.
- A container that restarts while etcd is lost no longer stops its host's other nodes.
- A new controller no longer shuts a running cluster of 0.1.0 out of its etcd.
- A renewed certificate whose authority has expired is not taken.
- Commands on a copy of a local cluster's folder leave the original alone, and `--control` wins over a settings file's `dir`.
- A shard whose owner is cut off from its holders or members no longer counts as serving. A backup that hears no owner shows a lag, and a broken link that repair can't go around is a trouble.
- The `Bottleneck` line holds still under steady load.
- `tercet check` reports a read that shows keys absent which were never absent together.
- A salvage that accepts a loss goes round a broken link where it can, and status names the nodes that it waits for.
- On two machines with a third controller, a machine's death no longer needs `salvage --accept-loss` when etcd's own election is slow. Controllers keep away from an etcd member that does not answer.
- `TercetFileDamaged` and `TercetEtcdRefuses` also fire for events from before the first scrape.

## 0.2.0

### To upgrade from 0.1.0

Stop every controller and node, leave etcd running, and start them all on the new program. There is no way back. No deep file is
rewritten, and a process that is started among old ones changes nothing and says what to do. The
[runbook](../../docs/runbook.md#upgrade-with-a-stop) has the steps. Later upgrades need no stop.

Check these first:

| What changed | What to do |
|---|---|
| A key's version outlasts `DEL`, `UNLINK`, the counters and conditional `SET`s, so a late message no longer brings a key back or overwrites a correction. A deleted key remembers it for `keep_versions_for` (7 days). | To reset a version, send a plain `SET`, and then `DEL` if the key should be gone. Keys deleted under 0.1.0 remember nothing. |
| A command or transaction may name at most 65,536 keys. Larger ones could stall a node into a failover. | Split them. |
| `tercet salvage` frees only the shards that lose nothing, and exits with 1 if others remain. | Add `--accept-loss` where a script means to accept a loss. |
| `tercet node` refuses a data folder on tmpfs or a RAM disk. | Move it to a disk, or give `--allow-volatile-data` for a trial. |
| Nodes that share a kernel count as one machine, so containers on one host no longer pass for two copies. | For a trial on one host, and in LXC or systemd-nspawn, give `--machine`. |
| Controllers connect to every node's advertised address, and to each other at the addresses in the nodes' `--control`. | Allow that in firewalls, and take retired controllers out of `--control`. |
| A controller's `/health` answers 503 while any trouble lasts, and the leader's also while a shard does not serve. | Use a TCP check for liveness. |
| Merge nodes and backups count as full earlier, to keep [room for deleting](sick-nodes.md). | Check their free space. |
| A password in an etcd URL is refused, as are `--etcd-*-file` flags with an `http` URL. | Use [client certificates](../../docs/security.md). |
| `tercet bench` sends the rollout mix by default, from 24 clients, and refuses the state files and `--json` results of 0.1.0. | For the old traffic, give `--ops set=88,del=2,get=6,get-hot=2,get-absent=1,scan=1 --reads-among-writes`. |
| The counters `top.read_repeated` and `write.read_after_confirmation` are now `read.repeated` and `read.answer_outlived_epoch`. | Rename them in dashboards. |
| `tercet check` fails if its search gave up on a key, or if no operation succeeded. | Raise `--search-moves`. |

### Added

- `DELIFNEWER` and `GETVERSION`.
- [Zones](zones.md): `tercet node --zone` and `tercet local up --zones`. With three zones, losing one stops no shard.
- A node with a hung, read-only or full disk, a wrong address, or much less speed than its peers [loses its duties](sick-nodes.md),
  and gets them back by steps. Status names it and the cause. Shares follow disk room, and a full cluster still takes deletions.
- Rolling upgrades and rollbacks, ended by `tercet upgrade`. Status and metrics show each process's release.
- `tercet salvage --dry-run`. Status lists the shards that risk a loss first.
- `tercet status` says `DEGRADED`, with a line for each trouble, also for a dead controller or a dead or full etcd.
- Alerts for a cluster that is wholly down, troubles, refusals by etcd, damaged files and certificates about to expire.
- The packaged units listen on IPv6 too.

### Faster

The rollout mix takes 2.7 times less CPU for each write than in 0.1.0. Reads of hot keys cost about a tenth more, and plain `SET`s peak at a
lower rate. [Benchmarks](benchmarks.md) has the figures.

- A conditional write no longer locks its slot, and `IFNEWER` with a rising version seldom reads.
- A scan across shards no longer stops writers, reads only the shards that have keys in its range, and is read on backups when it is sent to one.
  For that, write nodes keep a directory of tags in up to half of `cache_bytes` more memory.
- The top's files seldom reach the disk, and a restart replays only about one memtable.
- A light load costs about a third of the CPU. In return a steady stream of writes waits up to 4 ms for company, and on a busy node each
  hop of a read takes up to 1 ms longer.
- Cold reads are batched, deep files take less space, and a holder with very many files no longer stalls.
- A change of standby, backup or merge node holds writes for two syncs, in place of three and a write to etcd.

### Fixed

- An acknowledged write could vanish when damage at the end of one node's log passed for a torn write, and a second disk was lost.
- A new host name or `--name` made an intact disk count as lost.
- A node that returned after an accepted loss deleted what might be the only copy. It now moves it to `set-aside/`.
- A walk over the nodes with `SCAN` missed keys when shards moved. It now misses none if it ends within `longest_walk` (24 h).
- Conditional writes passed the debt limit, and then got `-CLUSTERDOWN` in place of `-OVERLOADED`.
- Large values that were deleted, or overwritten by small ones, were not reclaimed while small writes went on.
- A second cluster on the same etcd took over the first one's leadership.
- A password in an etcd URL was printed, and some sets of `--etcd-*-file` flags trusted the system's authorities or dropped the client certificate.
- A large record on a slow link was asked for again for ever.
- Idle clients could use up a node's descriptors and end it. Surplus clients are now refused.
- A long pipeline that was sent before any reply was read hung. It is now served up to 128 MiB of commands, and ends with an error past that.
- A renewed certificate that was not yet valid replaced a good one.
- The `Bottleneck` line changed from second to second, and advised adding nodes where that could not help.

## 0.1.0

The first release. The formats of data folders, of etcd's records and of the peer protocol are all at version 1.
