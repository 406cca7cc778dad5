# Zones

Area: control. Kind: reference. State: as of 016d6a7b.

A **zone** is a set of machines that may fail together: a rack, a hall, a power feed. Start each node with
`--zone NAME`, and give all nodes of one machine the same name. A machine is in [the zone that its nodes name](control.md#machines), or if none does, in a zone of its own.

With three zones, over which each role, the controllers and etcd are spread, the loss of any one loses no acknowledged
write, stops no shard for longer than a failover, and needs no operator. The two that remain must have room for its load.

```sh
tercet local up --dir demo --zones 3 --write 3 --merge 3 --backup 3 --control 3
tercet status --dir demo --json    # shards.zone_exposed is 0, and each node has its zone
```

With three nodes of each role, three controllers and three etcd members on one busy 32-core machine, the zone of the leading controller was lost
under the rollout mix at 30,000 writes/s. Writes were back at 90% of their rate after 3.8 s when it was killed, and after 4.3 s when it was cut off
(one trial each). With no load and etcd's default timing, cutting off the zone that led both the controllers and etcd
stopped a shard for at most 1.8, 2.4 and 3.1 s in three trials. That includes etcd's own election.

```sh
benchmarks/recovery.py zone-killed zone-cut --rate 30k --bench-flags="--meters=5k --threads=4"
```

## What is kept apart

| | Where it lies | When it counts as safe |
|---|---|---|
| A log's three members | In as many zones as have a write node or backup that can sync | A write is acknowledged once two members in two zones have synced it |
| The merger and the backups | In distinct zones, where a backup with room can be found there | A file is installed once the merger and a holder in another zone have synced it. If none of its backups can be that holder, a merge node of another zone stands in, or else a backup of another zone takes the place of one of them |

| Zones that work | Then the loss of one |
|---|---|
| Three or more | Costs a failover. A zone whose write nodes are down still votes, through a backup. |
| Two | Loses nothing that was acknowledged. Writes stop until a second zone works again. Shards with two members in the lost zone also wait for those, or for a [salvage](log.md#salvage). Each commit waits for the one member in the other zone. |
| One | Loses everything, so a cluster that has other zones [waits for them](#when-only-one-zone-works). |

A second fault can leave a shard with two zones for a moment. If it is then placed on two nodes of a zone that has just been destroyed, and its owner restarts before
that is noticed, it waits for a plain `tercet salvage`, which loses nothing.

Status has two counts, of [the copies that exist now](status.md#what-counts-as-a-copy). Both are 0 if `zones` is, that is if no node names a
zone. Status then says that zones are unknown: Tercet knows nothing of racks, and all copies of a shard may share one.

| Count | Shards | Alert |
|---|---|---|
| `shards.single_zone` | Their log or their files are not known to be in two zones, so the loss of one could lose data | `TercetSingleZone`, with two zones or more |
| `shards.zone_exposed` | Those, and the ones that the loss of one zone could stop. That is all of them while the write nodes that work are in one zone, or two or more merge nodes all are, or [no file could be installed](#when-only-one-zone-works) without some zone | `TercetZoneExposed`, with three or more |

Zones come before even shares. With three zones each holds a copy of every shard, so give them the same number of backups and
merge nodes. The nodes of a small zone get more than those of a large one.

## When only one zone works

| The other zones list | Then |
|---|---|
| Two or more machines with a write node or a backup, and none works | No write is acknowledged, and no shard fails over. A shard whose owner and another member are up still answers reads. |
| Two or more machines with a merge node or a backup, and none works | No file is installed. Writes stay in the log, in two zones, and are refused at the debt limit. A dead merge node of another zone keeps its place, so without a backup the older files have one working holder meanwhile. |
| Only one such machine | Its death is a single fault, so the cluster goes on inside one zone. `single_zone` counts the shards. A holder that is only cut off or sick keeps the files that it had. |
| A holder whose disk is full, and no other with room | It stays the shard's holder, so that deleting keys can free it. Writes are refused meanwhile. One that had fallen behind may have no room left even for deletions, and then needs a larger disk. |

Status says what it waits for, and the cluster goes on by itself once a node of a second zone works. Rather than wait for a dead node, it
fills a backup of that node's zone beyond the usual 80% of its room. A backup that returns with a shard's only copy in a second zone gets the shard back, however full it is.

`tercet remove` likewise refuses to take the last node that keeps the log or the files in a second zone. It also refuses if the rest of that
node's zone has too little room for every shard to stay in two zones. A draining node stays a shard's holder for as long as no other
could be its holder in a second zone, and keeps its files until that successor has copied and verified them.

To go on inside one zone all the same, run `tercet config set least_zones=1`. What is written then is lost with that zone,
until it has been copied to another. A holder of the second zone still keeps the older files, even on a full disk, until `tercet remove` gives them up.

## Giving zones to a running cluster

Restart the nodes with `--zone`, one at a time, and wait for `healthy` after each. Votes move within seconds. Files move as they
do to a new backup, at `copy_bytes_per_second`, and the old holders keep theirs until the copy is whole. The cluster is ready when
it is `healthy` and `zone_exposed` is 0. `tercet local up --zones N` does these restarts for a local cluster that runs.

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### Machines and zones

To give zones to a running cluster, restart its nodes with `--zone`, one at a time. It is ready when it is healthy and
`zone_exposed` in `t status --json` is 0.
