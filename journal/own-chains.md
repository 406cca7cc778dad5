# A backup reads only its own chains

Area: archive. Kind: decision. State: current.

## The problem

Each backup writes a log object a second, and its name does not say whose it is. Whoever wanted one shard's log read the heads of all. With B backups and t seconds since the bases, a round of audits made B²t reads, and a snapshot twice that ([WIDE1, WIDE9](bugs/WIDE1-WIDE9-each-backup-read-the-log-of-all.md)).

## The design

An audit did three jobs, which now have a mechanism each.

| Job | How | Requests |
|---|---|---|
| Does new log lead back to what was audited? | `OwnAudit` follows `Section::previous` | One for each object |
| Has an old object or a file gone? | Each audit lists one minute's names and looks at 16 bases, in turn. All are looked at every 15 minutes, and before a switch of sites. | At most about 50 in 10 s, and one for each thousand names in 15 minutes |
| Has a copy of the cluster written into a chain? | `RivalWatch`, on the first shard's backup alone | One for each object |

Only if something is amiss does a backup read the log as a reader would, since a stand-in's objects may fill the gap.

A snapshot's draft walks the log once, and now names the objects that each share needs. A snapshot that takes over 4 s makes each backup read its own heads again, since a damaged one would otherwise hold it up for ever.

A restore walked the log again for each 262,144 sections. It now keeps those of one walk in about ten bytes each (`Trail`), so one walk serves four million: an hour of 1,024 shards.

No name or object has changed, so older archives are read as before.

## Figures

These are single runs on one busy machine, against a mock that counts. The first column is the tester's.

| | Release 0.6.0 | Now |
|---|---|---|
| 48 backups, a store that takes 600 requests a second | Over a minute behind | At most 2 s behind, with about 340 requests a second |
| Reads of log objects a second, with 24 backups | 240 | 49 |
| Reads of each log object by a snapshot, with 24 backups | 47 | 4.3 |

## Other ways

- **The writer in the object's name.** A chain passes from backup to backup, so a reader would not know whose names to take, and older archives have none. Each backup would still list all names.
- **Only slower audits.** The pause already grew with the objects, up to 15 minutes. The square remains, and a switch of sites waits for an audit.

## What the old audit had hidden

A base says from which time on the objects have its log. That time was of the backup's own objects. If it lagged behind a stand-in and later went on from that one's end, a reader could need an older object. The old audit would have noticed, and made a hole. The time is now that of the log's own second, and no object is older than its seconds. This was found by reading, and never seen.

## What still grows

- A backup that takes a shard over follows its chain back to the base once, one object at a time. A switch of sites waits for that.
- After all backups have restarted, each reads the last few seconds of all log objects once, to find where its chains end.
- The backup that looks for rivals begins at its first shard's base, and only that one stops writing when it finds one. Status names the trouble, and readers refuse such a chain as before.
- A restore reads an object's records once for each group of shards that it loads together.
