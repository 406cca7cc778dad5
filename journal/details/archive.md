# The archive and restores

Area: archive. Kind: reference. State: as of 016d6a7b.

## Choose what to read

`export --from` and [`restore`](../../docs/archive.md) take the same choices. If you name no exact state and the archive has later writes than they would take, they refuse, and the error says what to give instead.

| You give | They read | They refuse if |
|---|---|---|
| A snapshot's id | That snapshot | |
| `--at 2027-01-08T15:04:05Z` | That second | It can't be read. The error names the nearest that can. |
| `--at latest` | The last second that the archive has of every shard | Some shard goes on for 10 s more, or after a hole, or with writes from a time in doubt. Or the end of the log is lost. |
| Nothing | The latest snapshot, or with no snapshot as `--at latest` | The archive was on when that snapshot was taken, or has been on since. |

To keep the later writes of the shards that went on, let the new cluster [follow](../../docs/archive.md#keep-a-second-site) the archive, and [take over](../../docs/archive.md#take-over-from-a-lost-site) with it. Its shards then end at different times.

An archive that was stopped, or cut off as a whole, is sound and merely ends sooner. So is an old copy of a place. The commands print its age if that is over a minute by their own clock.

## When something fails

No write ever waits for the place. Status and the [metrics](../../docs/monitoring.md) show the archive's lag, its recent holes and its error, and a lag of a minute is a trouble.

| What happens | What it costs |
|---|---|
| One node or controller is lost | Nothing. The shard's next backup goes on where the place ends. |
| One backup can't reach the place | Nothing. After a few seconds its shards' next backups stand in, and status names it. |
| The place is full, slow or away, or a shard has no backup that is up | Nothing at first. Each node holds the log for the archive, up to a quarter of `debt_limit_bytes`, also through restarts, unless its disk runs short. |
| That lasts longer | The seconds from then until each shard has a new base can't be read. The archive closes this **hole** by itself. |
| A [salvage](salvage.md) | A short hole. The seconds before it still have the writes that the salvage gave up, if they were archived. |
| A shard or the whole cluster is down for over five minutes, or the clocks leap that far ahead | Those seconds are a hole. |
| The cluster [doubts its time](time.md) | Seconds are named by the time that the cluster goes by, which may be behind. When the doubt ends, the time that it skips is a hole. |
| The cluster starts with its [time in doubt](time.md#a-time-in-doubt) | The seconds until that ends are a hole. |
| Most clocks are set back | Nothing changes until `tercet confirm-time`. Each shard then needs a new base. Until all have one, the old seconds can be read and the lag grows. After that, those that lie in the future can't. A new snapshot's id still sorts last. |
| An object in the place is damaged, missing or foreign | A command that needs it fails, and names it. `tercet snapshot verify` finds them all, so run it regularly. |
| The latest seconds need an object that is missing | A hole from there on. Backups look for that at least every 15 minutes, and before a snapshot or a `demote` ends, and then copy the shard anew. |
| A copy of the cluster has written to the place, or the cluster went back to old disks with no salvage | The cluster that finds the other's records writes nothing more there, and status names a trouble. Stop its archive, and start it in a new place. Seconds that would mix the two are refused. |

After damage to an object in `log/`, the seconds from the next bases on are sound again. Delete a damaged object, and the backups copy what the latest seconds need again.
A missing base is named until a later one has expired, or until you delete the object of the same path under `marks/`. A missing snapshot is a trouble, and keeps its files, until you put it back or run `snapshot delete`.
`snapshot list` looks only at the bases and the end of the log, so it does not notice damage in between.

## How the archive works

Each owner begins each second of a shard's log with a small record that holds the time. The shard's first backup that is up collects the committed records as it applies them, and writes those of all its shards as one object each second.
It fetches any that it has missed from the log's members. Committed records never change, so a backup that has been replaced can only write duplicates, and needs no fence. For the same reason, one that can't reach the place goes on trying while the next stands in.

An unbroken stretch of one shard's log is a **chain**. A second can be read if a base of a chain lies before it and the chain reaches it. When records are gone, a salvage has changed the past, or the time has leapt, the backup begins a new chain with a new base.
It goes on with a chain only if the shard's log has that chain's last record. If two backups have written overlapping chains, the one that goes further counts.

After the clocks are set back, one time of day names two instants. So each second also has an **era**, which counts the steps back of the cluster's time: those that an operator confirms, and those by which it [yields](time.md#a-time-in-doubt) to a machine that kept running. A chain has one era, and no state takes shards from two.
Where two eras have the same second, the later one counts, unless its clocks were set forward again before they had caught up. A follower, and a restore that has begun, keep to their own era.
A step of under 4 s begins no era. One of under 10 s may begin none if nobody confirms it or the cluster restarts, and before version 5 none does. Readers then infer the step from the seconds, which [can fail](../../docs/known-issues.md) if shards were down meanwhile (ZA4).

The backup that ships shard 0 also deletes what has expired, and takes snapshots. For those it runs the cut of a [scan](scans.md) over all keys, which gives each shard's log position at one instant, and waits until the place has the log up to there. It then reads the files and the log. A log object may have records from both sides of a purge, so the snapshot keeps a copy of its later part instead.
The leading controller only keeps the order, in etcd and signed with the cluster's secret. Nodes keep a copy, so the archive goes on without controllers and through the loss of etcd. [File formats](../../tests/formats/README.md#the-archive) describes the objects.

## How a restore works

Each shard records in its [manifest](deep.md) what it is being filled with and how far that has come. So the record changes together with the data, and needs neither etcd nor a controller.

**Loading** is a hand-off whose files come from the command. The owner offers a run, its merge node pulls the files and checks their hashes, and the run is installed once two machines have it.
The command gives each shard the runs of a base, and then one more with the net effect of the log. When a run is installed, every top of the shard forgets what it knew of the deep levels.

**Following** goes through the shard's log. The follower sends one second's writes, and the owner logs the end of that second as the shard's [time of day](time.md) together with the last of them.
It takes a second only while that time lies before the second's end, so a follower that pauses and wakes changes nothing.

**A take-over** also applies the archived writes of seconds that have not ended, but leaves the shard's time alone. If it is given up, the follower later applies those seconds as one step, so no key goes back.

**The lease** is in each shard's log, and so in the archive, where the follower reads it after it has left its fence. An owner looks at its clocks before it takes a write and again before it acknowledges it, so neither a pause nor a slow log lets one through. Only a reply that was already on its way can arrive after a take-over.

`models/follow.pml` checks the last three.

## The objects

A [place](../../docs/archive.md) holds these objects, and only receipts are ever replaced. Numbers in names have 16 hexadecimal digits, and times are milliseconds since 1970. `src/archive/format.h` has the structs.

| Path | Content |
|---|---|
| `tercet-archive` | The `Label`: the cluster's id, its number of shards, and a random id. Backups check it before they write. |
| `files/SHARD/VERSION-MAKER-NUMBER` | A deep file, byte for byte. `VERSION` is that of the manifest for which it was first copied. |
| `files/SHARD/void-FIRST-LAST`, `bases/erased` | Nothing. A deleted snapshot took the last bases. No new base may name files of those versions. |
| `bases/SHARD/VERSION-INDEX-TIME` | A `Base`: a manifest, its files with their hashes, its chain, and the first second that it can give. It is written after its files, and after the log up to `INDEX`. |
| `log/MINUTE/TIME-NONCE` | `Contents`, and then one backup's new records as the log has them, in one section for each shard. |
| `snapshots/ID` | A `Snapshot`: a base and a log position for every shard, the id of its command, and the log objects from before a purge, which it does not keep. |
| `ends/NODE` | A `Receipt`: the last log object that a backup has written, and whether its cluster heeds fences. It reveals a log's lost end. |
| `marks/PATH` | Nothing for a base, and a copy for a snapshot. It is written after `PATH`. |
| `marks/snapshots/given-ID-COMMAND` | Nothing. Readers ignore that command's other snapshots. |
| `taken-over-by-CLUSTER[-0-COMMAND]` | Nothing. It is a [fence](../../docs/archive.md#take-over-from-a-lost-site) of the standby with that id. |
| `taken-over-by-CLUSTER-TERM` | The same for a planned switch. The source's term rises when it opens again after a demotion, and the fence is then void. |

A section states its chain, the indexes that it spans, the epoch of the last, whether the shard is demoted, its term, its lease, which fences it has overruled, the last second that has begun, and the object that has the section before it. Sections may overlap. Along a chain the objects' times rise, so a reader goes through them once.
A record of the kind *second* holds a whole second in 8 bytes, or zero if its owner does not know the time. Its [era](#how-the-archive-works) follows in 4 bytes, unless that is zero. A shard's state at a second is that before the first such record that is not earlier.

Every object but a deep file begins with this header and its [encoded](../../docs/formats.md#the-encoding) struct.

| Field | Bytes |
|---|---|
| Checksum of the rest of the header and of the struct | 4 |
| Format version, 1 | 4 |
| The cluster's id | 8 |
| Checksum of the object's path | 4 |
| Length of the struct | 4 |

## From the manual of 0.6.0

These passages are as of cdc41916. Where they differ from the text above, they hold.

### Start the archive

`tercet archive start` returns once every shard can be read from the repository.

### Take a snapshot

While the archive is on, a snapshot copies no data unless a purge has rewritten the files. The backups read all that the
snapshot needs, and the command fails if any of it is damaged. Nothing ages out of the archive meanwhile. If the archive
is off, the command turns it on for as long as it needs.

### Undo a rollout

It reads the log from the base before `--to` on, and of the base only what the changed keys need. `--scratch` needs room
for the writes that match. To share the work, give several commands their own `--slots`. A [user](../../docs/security.md#users)
needs `+info +get +getversion +pexpiretime +multi +exec +set +delifeq` on the keys. Gateways and write nodes must run
release 0.6.0 or later.

### Recover from the loss of a site

In place of `--at latest`, you can give a time such as `--at 2027-01-08T15:04:05Z`, or a snapshot's id. The command
never guesses. If you name no exact state and the archive has later writes than it would take, it refuses, and says what
to give instead. `export --from` takes the same choices.

Clients get `-LOADING` until every shard is filled. If the command is interrupted, run it again. A restore into another
number of shards is slower, and needs room for two copies of eight of the archive's shards in the folder that
`--scratch` names. Commands on several machines can share the work through `--slots`. A shard in which a salvage has
accepted a loss may have taken writes, so filling it takes `--accept-loss`.

### Keep a second site

If the archive has a hole, or the follower was away for longer than `--keep-for`, it loads the affected shards again.
They answer `-LOADING` meanwhile, and need room for both the old and the new data.

### Give the source a lease

`--lease off` and `tercet archive stop` end the lease, and wait until the archive has that change. If the repository is
lost, `tercet archive stop --no-standby` opens the source again. By that flag you assert that no standby cluster has
been or will be promoted.

### Switch sites

`demote` closes the old cluster to writes, and `promote` opens the new one once it has them all. Then point the gateways
at the new cluster, and restart them. To call a switch off after `demote`, promote the old cluster instead. That is
refused if a standby cluster has been promoted, unless you add `--take-over`.

### Take over from a lost site

Writes that were not archived are lost, and the command prints the time up to which it has them all. A standby cluster
with fewer shards than its source refuses if it would drop archived writes. If the repository is lost too, or no
follower runs, add `--now` to `--switched-off`. That keeps only what the standby cluster already has.

### When the archive fails

No write ever waits for the repository. If that is full, slow or away, each node holds its log for it, up to a
quarter of `debt_limit_bytes`. A longer outage leaves a **hole**, which is a stretch of seconds that can't be read. So
does a salvage, a shard that is down for over five minutes, a time in doubt, or a large step of the clocks. The archive
then goes on by itself from new bases. Status shows its lag and its holes.

After a stop of all nodes, writes wait up to 5 s for the last nodes, since the time is in doubt until those answer.

### Export

An export of a running cluster has every key that exists throughout it, but it is not one instant. For one instant,
[export a snapshot](../../docs/archive.md#take-a-snapshot). To share the work, give several commands their own `--slots`, such as
`0-8191`. An export of a standby cluster or a demoted one prints a warning. With `--control` or `--dir`, it also gives
the lag.

An export's first and last lines end in a few tabs and spaces, by which an import knows that nothing was cut off.

### Run it

It keeps 384 MiB of the archive and 128 MiB of unsent replies. While those replies fill their room, it closes clients
that have not read for 2 s. Beyond that, each of its ten workers holds what it is reading: a few MiB as a rule, and
about 150 MiB with one very busy shard and the largest values. A command may have 64 KiB.

### Read it

`A-B` is a range of slots, and `PATTERN` a glob as in `SCAN`. Each reader costs the feed a pass over all changes to its
slots, whatever its pattern. `ID` is that of the last entry that you have handled. To begin, give `$` for the present,
or a time in milliseconds, such as that of an `export --at`. `XINFO` gives the oldest id as `recorded-first-entry-id`,
and the present as `last-generated-id`. Ids rise, but are not times. One that is given with another range of slots
gets a `gap` first. So may a time, while the archive has a step back of the clocks.

### Errors

| Reply | What to do |
|---|---|
| `-TRYAGAIN`, or a closed connection | Ask again with the same id. |
| `-ERR` that names the oldest id | You were away for longer than `--keep-for`. Start again. |
| `-ERR` that names another cluster, or a demotion | Start again. After a [switch of sites](../../docs/archive.md#switch-sites), use the new site's feed. |
| `-ERR` that names two histories | A copy of the cluster has written to the repository, and you may have been given its changes. Start again from a new repository. |
| `-ERR` that names a damaged or missing object | Put the object back, or start again. |
| `-ERR` that says the clocks were set back | Start again. Until `tercet upgrade`, a step back pauses the feed for as long as the step, and one of over five minutes gives this error. |

### The archive

Each owner begins each second of a shard's log with a small record of the time. One backup of each shard collects the
committed records, and writes those of all its shards to the [archive](../../docs/archive.md) as one object each second. Committed
records never change, so a backup that has been replaced can only write duplicates. After the clocks are set back, one
time names two instants. So each second also has an **era**, which counts those steps, and no state mixes two eras.

A restore loads files as if they were hand-offs. A follower then sends each second's writes through the standby
cluster's log. A shard takes a second only if it has not passed it already, so a follower that pauses and wakes changes
nothing.
