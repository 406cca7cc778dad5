# Whole seconds at a standby

Area: archive. Kind: decision. State: current.

**The problem.** A follower sent a shard's second in parts of 512 KiB, and only the last moved the shard's time. Between them, reads saw an expired key beside later writes ([SB1](bugs/SB1-a-standby-shows-a-large-second-before-its-time.md)), or half a transaction ([KB4](bugs/KB4-a-standby-tore-a-huge-transaction.md)).
A fix must hold on the owner, on backups, through a failover, in the standby's own archive, and for `promote --now`.

**The rule.** A step, which is a second or the rest of a take-over, shows whole or not at all.

- As a rule it is one request and one record, with its stamp. All readers of a log already take a record whole, so they need nothing new, and older nodes gain too.
- A step of over 48 MiB goes in parts. Each key counts for 256 bytes more, since the owner takes a record in one turn, so some 140,000 small keys reach the limit too.
  The owner hands its top off, and logs `Restoration::torn_after`. From there on it and its backups serve no reads, no base is taken, and the earlier runs stay unmerged, as in a reload.
  After the last part and another hand-off, one manifest moves the time and opens the shard. A promotion, a reload or any other step drops the later runs instead, and begins a new round.

Only the chosen design was built. The others were weighed by reading.

| Design | Why not |
|---|---|
| Hold reads from the first part to the last, at any size | The hold must be logged, for backups and heirs, so it would cost two manifests for each second of an ordinary load. And it gives `promote --now` no way back. |
| Gather the parts in the owner's memory | They would still have to be one record, so it only moves the gathering from the link to the desk. |
| One record at any size | No message holds it, and its turn would get the owner failed over. |
| Treat a huge second as a hole | It is ten lines, but would reload 10 GB for a second of 50 MB, and stop the follower of all shards meanwhile. A rest can't be loaded at all. |
| Show the source's own records, one by one | Each state would be right, but a follower that starts again would need a place within a second, and a standby with fewer shards has no such order. |

**Wrong guesses.**

- The last part did not carry the time even before. Entries of over 256 KiB close their batch, so the stamp went into the next record.
- `ChainWriter::Accepts` seemed the place to refuse a torn base, but it sees only an outline of the manifest. The backup's shard refuses it.
- Beginning a round for each torn step was simplest, but a follower starts again at each new round, and reads the whole catalog. So only dropping the parts begins one.

**The cost.**

- Requests are larger, so the follower allows a second more for each MiB that is on its way before it repeats one. A frozen owner is noticed that much later.
- A step in parts costs two hand-offs. Reads of that shard wait meanwhile, and fail if the follower dies then, until another goes on. A standby's own archive gets a hole there.
  A shard that takes such seconds without a break serves few reads.
- Parts need format version 6. Until `tercet upgrade`, they show one by one as before.
