# A rollback that keeps later writes

Area: tools. Kind: decision. State: current.

## The problem

No form of `import` undid a bad rollout. By default and with `--missing` it changed nothing. With `--overwrite` it destroyed later writes, left the keys that the rollout had created, and lowered versions, so that redelivered bad messages won again.

## What names the keys

| Option | |
|---|---|
| Build each shard at both seconds, compare, and send `SET old IFEQ bad` | The first plan, and wrong. It undoes a later write of the same bytes, a later version or expiry, and the deletion of a key that was created again. It also reads every table twice |
| Read the log from the base before `--to` to the archive's end | Chosen. The writes of the period are the keys, those after it are the keys to leave, and a shard with none needs no base |

The price is that the archive must be on, with no hole since `--to`. A switch to do without was not built: it would be the first plan under the name of a rollback.

One walk serves all shards, so each log object is read once. What matches goes to three scratch images for each shard, which share 96 MiB of buffers. The walk goes by record indexes, so it crosses from one chain to the next.

## The last seconds

The archive ends two or three seconds ago. Before each batch the command reads on until the log is past its own start and at most 10 s old. It then reads the key's value, version and expiry, and writes on a condition. A refused write goes through all of that again, which is why it does not use `transfer::Writes`: that would repeat it up to a minute later, unchecked.

At first the value was the only condition. A trial then lost a meter's report of the same value with a higher version, so `EXEC IFNEWER` was added. That still undid a write of the same bytes ([RK2](bugs/RK1-RK2-later-writes-that-a-rollback-cannot-see.md)). Both compared states, where the question is whether there was a write.

The condition is now `EXEC UNWRITTEN key index`, where the index is how far the command has read that shard's log. Tables keep no index for a key, so the owner knows the answer only for keys that it was asked about before that index, in this epoch (`src/api/quiet_keys.h`). Any other question fails, and starts the tracking. So a failover, a full table and a wrong clock each cost only another try. The command asks about 65,536 keys ahead, and waits once for the archive to pass that point.

| Option, only reasoned | Why not |
|---|---|
| `WATCH`, wait for the archive, and `EXEC` | A connection watches one slot, and the watches would evict those of real clients. They also go by a 32-bit hash: beside 100,000 busy keys, 7 of 300,000 would abort for ever |
| Read the log afterwards, and redo what was undone | The wrong value is served meanwhile, and a kill loses the repair |
| An index in each stored state | Every write pays for it, for good |
| The owner notes all its writes while a rollback runs | 1.5 million entries for 3 s at 500,000 writes a second. A filter in their place never passes the neighbours of busy keys |

## Writes that change nothing

A `DEL` of an absent key logged nothing, so a key that a mistake had deleted came back (RK1). The same held for `GETDEL`, for the gaps that `DELPREFIX` and `DELRANGE` pass, and for a `PERSIST` of a key whose expiry the mistake had removed. Each now leaves a **no-op** in front of its batch, which names the key or the range. A failed condition leaves none, since its client was told that nothing was written.

| Option, only reasoned | |
|---|---|
| A tombstone | It fills memtables and tables, also on a full disk. The feed would show it and `WATCH` would abort. A range has no keys to give one |
| A tombstone only over another | Merges drop tombstones, so it would miss old mistakes |
| A record of a new kind | It doubles the records of a tracker, whose transactions delete absent keys |
| An item beside the stamps | Chosen. Such a write already waits for a record, which grows by the key and 4 bytes. Every other reader skips it, and the log is trimmed as an idle one is |
| That only while the archive is on | An archive that is stopped and started may have no hole, and would lack them |

No-ops need format version 5. An owner that logs them also writes the era of each second, and the command refuses a log without that after `--until`. `tercet delete` scans first, so it names only the keys that it finds.

## Tried by another model

On real processes, 40,000 keys were rolled back while three clients wrote 24,000 of them once each, in 14 ways that mostly change nothing. The four runs had kills, pauses, a resize and an upgrade from 0.5.0. One way was undone, in 198 to 321 keys a run: a `SET` of an absent key with a deadline that has passed. It returned early so as not to end a watch, and now leaves a no-op.

With the command's clock 7 s behind, 1,583 keys that the mistake had just made expire were left, as if they had changed since. An absent key that had a deadline now counts as expired, whatever that clock says, since the condition catches a deletion.

The feed, exports, a standby, a restore and a restart after a kill of all nodes agreed with the cluster. A purge erases the names in no-ops. Four rollbacks at once, of 160 MB of keys, took 10 s.

## Other surprises

A second run finds its own writes in the log. It tells them by the value, and counts them as back already. `--until now` is refused, since a second run would take the corrections between the two for the mistake.

We had not foreseen three things. A rollout that sets a short expiry leaves no `bad` to compare with, so such a key gets `NX`. Another cluster's archive passes every condition for a deleted key, so `INFO tercet` now has the cluster's id. And `--skipped $UNSET --dry-run` took `--dry-run` for the file, so no flag takes another's name as its value.

## What it reads of a base

| Option | |
|---|---|
| Copy the tables, and the value files that are needed | A shard of 30 TB has gigabytes of tables, and one value costs a file of 60 MB |
| Search the tables where they lie, and read values by range | Chosen. All keys of a batch go down a table's three levels together, and neighbours within 512 KiB share a request |

Each block and value has its own checksum, so nothing goes unverified. An export by prefix or pattern must scan the tables, so it copies those, and reads only its values by range.

## Figures

Local trials with `benchmarks/rollback_speed.py`, one run each, on 32 cores at a load of 60 to 90. There are 256 shards and 1.2 million keys, with 300 MB of large values. The mock of S3 takes 30 ms and gives a stream 90 MB/s. Nothing larger was run.

| | Folder | S3 | Of the bases |
|---|---|---|---|
| Rollback of 10 keys | 1.4 s | 2.5 s | 0.9 MB |
| Rollback of 300,000 | 16 s | 19 s, in 96 MiB | 114 MB |
| Export of 300,000 by pattern, a shard at a time | 1.7 s | 24 s | 111 MB |
| The same, with small shards copied side by side | | 6.0 s | 111 MB |

Those are from before `UNWRITTEN`. With it, from a folder at a load of 40, 300,000 keys took 22.3 s in place of 12.6 s, in one run each. Ten keys still took about a second. In three alternate runs, a `DEL` of an absent key cost all processes 9.3 to 10.4 us with its no-op, and 8.2 to 9.2 us without. One of a present key cost 6.2 to 7.8 us, and a `SET` 3.3 to 4.1 us, in both programs.

The export was the worst gap, at 1,680 requests one after another. A large rollback waits for the cluster, and uses 3 or 4 s of CPU itself:

| For 8,192 keys, in a trace of 100,000 from a folder | Limit | Measured |
|---|---|---|
| The log and the bases | One pass | About 60 ms |
| Three reads of each | One connection's pipeline | 110 to 170 ms |
| The conditional writes | The same | 80 to 110 ms |

We expected larger rounds, and writes that overlap the next reads, to help. They gained nothing that this machine could show: 18.6 s before, and 19.7 s after. `--slots` gives more connections.
