# Every field of status

Area: control. Kind: reference. State: as of 016d6a7b.

## The status document

These are the fields of `tercet status --json`.

| Field | Meaning |
|---|---|
| `healthy` | Every shard serves and is fully copied, and no move is under way or due. False while writes depend on a node that can't work, a node that is not down has stopped reporting or is stopping, or nodes [wait for the map](control.md#reports-and-the-map) |
| `not_healthy_because` | Each of those reasons that applies, in words. `tercet status` lists them under `Because` |
| `degraded`, `troubles` | Whether something needs mending, and [what](#troubles) |
| `waiting_for` | Why no shard can be placed, or empty |
| `shards` | `total`, `moving`, `stuck`, and the counts [below](#what-counts-as-a-copy) |
| `machines_on_one_kernel` | Groups of machines that `--machine` names apart, though they share a kernel. Nodes on loopback addresses are left out |
| `zones` | How many zones the listed nodes name. With 0 the zones are unknown, and the counts of exposed shards say nothing |
| `cluster_id`, `deep_bytes` | The cluster's id, and the size of its deep levels |
| `version`, `attainable_version` | The cluster's [version](../../docs/formats.md), and what `tercet upgrade` would raise it to |
| `controllers` | Each that answers: `address`, `release`, `newest_version` |
| `gateways` | [What each says of itself](#gateways): `name`, `release`, `trouble`, `clients`, and `writes_`, `reads_`, `errors_per_second`. The node that heard it adds `host`, `unheard_ms` and a `state` of `up` or `silent` |
| `debt_bytes`, `merge_debt_bytes`, `backup_debt_bytes` | Each role's debt, summed |
| `writes_per_second`, `reads_per_second`, `refused_writes_per_second`, and `write_`, `hand_off_`, `merged_bytes_per_second` | Rates over the last half second |
| `commit_p99_us`, `backup_lag_ms` | Of the worst node. A backup that does not hear the owner of one of its shards is behind by as long as that has lasted |
| `bottleneck`, `add_role` | Which nodes [limit the cluster](#the-bottleneck), in words; and the role to add, or null if adding would not help |
| `archive` | Null while the [archive](../../docs/archive.md) is off. Otherwise its `place`, `keep_for_ms`, `base_every_ms` and `lease_ms`, the `latest` second that can be read, that second's age as `lag_ms`, each shard's last hole in `holes`, the average `bytes_per_second`, a backup's present `error`, `foreign` if the place has another history of the cluster, `keeps_old_versions` if it is a [bucket with versions](purge.md#a-bucket-with-versions), and `rounds`, a count by which `demote` knows that it is archived. |
| `restore` | Null unless a [restore or a switch of sites](../../docs/archive.md) has closed shards to writes. Otherwise how many are `loading`, `standby`, `following` and `demoted`, and the `lag_ms` of the last that follows. They can be healthy all the same. |
| `stuck_shards` | `shard`, `slots`, `waiting_for`, and `may_lose_writes` in a [salvage](../../docs/troubleshooting.md#salvage), which come first. A node's `set_aside_files` counts what it kept from before one |
| `copies` | For each node that is catching up: `shards_left`, `missing_bytes`, `progress`, `bytes_per_second`, `seconds_left` |
| `hottest_shards`, `hottest_tags` | The top ten, with `owner`, `writes_per_second` and `reads_per_second`. A tag's rates come from samples, and include the reads at backups. Each node names five tags for each rate, so the lesser rate may show as 0 |
| `nodes` | `name`, `role`, `state`, `machine`, `zone`, `address`, `release`, `newest_version`, `reporting`, `unreachable`, `shards` (owned or held), `log_shards` (other votes), [`ailment`, `relief`, `capacity`, `file_capacity` and its delays](sick-nodes.md), [`write_limit`](overload.md#why-writes-wait), and its own rates, debts, counts and disk |

### What counts as a copy

| In `shards` | Counts the shards |
|---|---|
| `serving` | Whose owner reports, with enough members that can sync, and that wait for no log or file. The owner must reach the members that it needs, and a holder that has every file |
| `reads_only` | That do not serve only because members' disks are [full](sick-nodes.md#full-disks), and still take reads. They take deletions too, until those disks have no byte to spare |
| `fully_copied` | That serve, whose files are on two machines at least, and of which every member has the log and every holder the files. They have as many backups as the live machines allow |
| `single_copy` | Whose log or files are not known to be on two machines, whether they serve or not |
| `single_zone`, `zone_exposed` | The same for [zones](zones.md) |

A node counts as a copy only while the very process that the placement names reports to the leader, can work and is not stopping, and
the shard's owner has heard that it has everything. A shard that does not serve is counted from its owner's last report. If this leader
has had none, the shard has no known copy. Status, `/health`, the metrics and `tercet remove` all use this one count.

Under load some node always lacks the newest write or file, which two others have. It still counts while all the others are up, for 3 s as a
member and for 5 s as a holder. So the counts hold still under steady load.

`tercet status` and `tercet salvage` first have the leader call every node, which looks whether its log's files are there. So they count no node that had stopped or been cut off before the command, and may take a second just after that.
`/status.json` and a node's `/ready` rest on such a call too. A controller's `/health` and metrics go by the last reports, and can miss a machine that has fallen silent for about a second. A large cluster's status may be up to 0.4 s old. No status knows of damage that no read or scrub has found.

### Troubles

A cluster can be `healthy` and still need an operator, because others have taken over a node's work or because the next failure
could not be repaired. `tercet status` then says `DEGRADED` in place of `Healthy`, with a `Trouble` line for each cause.

| `kind` | `subject` | `cause` |
|---|---|---|
| `node` | Its name | Its [ailment](sick-nodes.md#what-the-controller-concludes); `broken-link` while it can't reach the owner or the merge node of one of its shards; `lost-writes` while it has a note of [writes that a shard went on without](log.md#going-on-without-a-member); `misplaced` until it has started again to [change its machine or zone](control.md#machines); `two-zones` while its `--zone` is not that of its machine; or `drain-suspended` while the others [could not do without it](control.md#joining-and-leaving). A node that is down shows in its `state` instead |
| `role` | `write`, `merge` or `backup` | `none-up`: no merge node is. `too-few`: a node is down, and no other can take its place. `one-machine` or `one-zone`: new files have no second place to go. `time-in-doubt`: the clocks need [confirming](../../docs/troubleshooting.md#the-time-is-in-doubt). `lease`: a salvage that accepts a loss would have to [wait](lease.md#waiting-for-it), for as long as the text says |
| `node` or `controller` | Its name or address | `bad-file`: it can't use its users file or secret file. `users-differ`, `admins-differ` or `secret-differs`: its file is not that of most |
| `archive` | Its place | `behind`: its lag has passed a minute, it has stopped since the place has another history, or a damaged or missing snapshot or base holds its room |
| `restore` | `shards` | `loading`: a restore has not finished. `behind`: a standby's lag has passed a minute. `taken-over`: a standby's fence has closed this cluster. `source-lease`: writes are refused, since [its lease](../../docs/archive.md#give-the-source-a-lease) has run out |
| `controller` | An address in the nodes' `--control` | `unavailable`: it has not answered the other controllers for 3 s |
| `etcd` | An address in `--etcd` | `unavailable`, also if it only refuses new TLS connections; or `full`, when nothing can fail over or move |

Each also has a `text` with the cure, and a `gravity`: `blocking` if writes or failover depend on it, `covered` if others do
its work, and `past` while a node that seems well gets its share back. The last does not make the cluster `degraded`.
`tercet_cluster_troubles` counts the other two by `kind`.

Clients see this in `CLUSTER INFO`:

| Field | Meaning |
|---|---|
| `cluster_state` | `fail` only if no slot has an owner that is up. Some clients refuse to connect then, even to read or delete |
| `cluster_slots_pfail` | Slots whose owner or merge node can't work |
| `cluster_ailing_nodes` | Nodes that are slow or can't work |
| `cluster_control` | `ok`; `degraded` if a controller or an etcd member is out of order; `down` if etcd is full or no leader answers |

### Gateways

Every 2 s a gateway leaves a note at one node, which passes it on to the leader. Status has a line for each, those in trouble first. One that
stops in order is dropped. One that dies is `silent` after 10 s, and dropped after 10 minutes.

A gateway holds no secret, so one on another machine is listed only once a client has logged in through it. Notes are only shown: they move no shard, and
count toward neither `healthy` nor any alert. A node keeps 256 of them, at most 16 from one host, and status lists 2,048.

### The bottleneck

The line goes by symptoms that have lasted for 3 s, and keeps one for as long as it shows a third of the time. Slow commits, loops, syncs and round trips
come in spells, so it keeps those for up to a minute after the last. It names the first of these that holds.

| Symptom | Advice |
|---|---|
| Writes depend on a node that can't work | None while its shards move to others. Otherwise mend it or add one; or delete keys, if it is full |
| Debt builds up on a write node whose link to a merge node is broken | Check the network |
| Hand-offs wait for merges, or debt builds up while merging is at its limit | Add merge nodes |
| Debt builds up, or commits are slow, while the event loops of write nodes or backups run late | Add nodes of that role |
| A backup is over 2 s behind | Add backups, unless another would only be one more copy |
| Debt builds up, or commits are slow, while syncs or round trips are slow | Faster disks, or a look at the network. More nodes would wait as long |

It never advises more nodes when those at their limit have one shard each, or when their peers are taking over.

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### Reading status

For scripts, these are the main fields of `tercet status --json`. The journal has
[all of them](status.md).

| Field | Meaning |
|---|---|
| `healthy`, `not_healthy_because` | Whether the cluster is healthy, and why not. |
| `degraded`, `troubles` | What needs mending, each with its `kind`, `subject`, `cause` and `text`. |
| `shards.serving`, `shards.fully_copied` | How many of `shards.total` serve, and have all their copies. |
| `shards.single_copy`, `shards.single_zone` | How many are not known to be on two machines, or in two zones. |
| `shards.zone_exposed` | How many the loss of one zone could stop. It is 0 if no node names a zone. |
| `stuck_shards` | What each stuck shard is `waiting_for`, and whether a salvage `may_lose_writes`. |
| `bottleneck`, `add_role` | What limits the cluster, and the role to add. |
| `sizing` | `write_nodes_needed` for the present load, the nodes that are short of memory in `tops_spill_on`, and `advice`. |
| `copies` | The progress of each node that is catching up. |
| `hottest_shards`, `hottest_tags` | The ten busiest. |
| `nodes`, `gateways` | Each one's state, load and release. |
| `version`, `attainable_version` | The cluster's format version, and what `tercet upgrade` would raise it to. |
| `archive`, `restore` | The lag of the archive, or of a standby cluster. |

### Prometheus

For Grafana, import `/usr/share/tercet/dashboard.json`. Each `/metrics` page describes all of its series. These are the
main ones, and only the leading controller has those of the cluster:

| Question | Series |
|---|---|
| Does it serve? | `tercet_cluster_healthy`, `tercet_cluster_shards_serving` |
| How busy is it? | `tercet_cluster_writes_per_second`, `tercet_cluster_reads_per_second` |
| How fast is it? | `tercet_cluster_commit_p99_seconds`, `tercet_command_duration_seconds` |
| Does it keep up? | `tercet_cluster_debt_ratio`, `tercet_cluster_refused_writes_per_second` |
| Which role needs a node? | `tercet_cluster_add_role`, which is 1 for that `role`, and 0 again once the load and its backlog have gone |
| Do the copies keep up? | `tercet_cluster_backup_lag_seconds`, `tercet_cluster_archive_lag_seconds` |
| Is there room? | `tercet_cluster_disk_free_ratio` |
| Who sends what? | `tercet_commands_total`, by `command` and `user` |
| Are repeats being refused? | `tercet_gateway_fenced_writes_total` |
| Why are shards handed over early? | `tercet_events_total`, where `event` is `write.handed_over_for_REASON` |

A command counts at its gateway and again at its node, so don't add the two.

### The Redis exporter

`INFO keycount` gives the age of the estimated count of keys.
