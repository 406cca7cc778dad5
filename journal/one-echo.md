# One echo for the reads of all shards

Area: log. Kind: decision. State: current.

**Problem.** Each read needs another member's word that the epoch stands. That was a message and an answer for each shard, to both members, with a posted task at each end. With thousands of shards nearly every read paid for its own.

**Decision.** The owner asks its partner one numbered question in a turn. The echo has the partner's stamp, which rises before any seal. A shard whose last acknowledgement had that stamp was therefore not sealed when the question
arrived, and that is all that its own answer would have said. So the models did not change. An older release sends no stamp and is never asked, so no new version is needed.

Hot `GET`s on 4,096 shards, with two clusters side by side on a busy machine, in nanoseconds a read:

| Reads a second | Write nodes' loops, before | After | Backups' loops, before | After |
|---|---|---|---|---|
| 100,000 | 20,046 | 17,772 | 6,129 | 1,197 |
| 200,000 | 9,265 | 8,758 | 2,210 | 1,287 |

What is left on the backups is their chores. In the second run the loops were full, and 6% of the reads still asked for their own shard, because echoes seemed overdue. [The hedge](flat-log.md#the-hedge) had the same fault, and has the same cure.

| Option | Why not |
|---|---|
| Keep the waiting reads in one queue for each partner | A read that falls back to its own question could then pass an earlier one. They stay in the shard's rounds, and the partner's queue only names a round. |
| Send the list of epochs when the stamp changes, as the roll call of scans does | While shards move, every echo would carry thousands. Asking for each shard that is read costs what it did before, once. |
| Share the records' hedge | A slow disk would send reads the long way, though echoes never touch the disk. |
