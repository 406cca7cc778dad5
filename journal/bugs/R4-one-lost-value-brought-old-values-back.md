# R4. One lost value brought hundreds of other keys' old values back

Area: storage. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and shown on real processes by a model testing the core.

**How it showed.** One hand-off overwrote 200 keys, deleted 200, and added one large value, whose file was then lost on both holders. After the salvage the 200 read old and the 200 were back.

**Cause.** A run counted as lost if any of its files was.

**Fix.** A run whose table is left stays. The manifest lists the lost value file with a size of zero, and reads and merges take a pointer into it for a tombstone (`LocalRun::Effective`). So those keys read as deleted, and not as their older values. They keep no version, so a reload with `IFNEWER` is taken.

| Way | Why, or why not |
|---|---|
| Rewrite the table during the salvage | The table and the other value files may be on different holders, and the new file would have one copy and no manifest to keep it. |
| A new field that lists the lost files | An owner of 0.2.0 would drop it, and its holders would then take a sound table for damaged. |
| A size of zero | Chosen. Release 0.2.0 keeps it, and sees a file that nobody has, as before the salvage. It answers nothing wrongly. |

**Test.** `SalvageOfFiles.ALostLargeValueBringsNoOldValueBack`, before and after a merge.

**Cost.** One test of an empty list for each entry that is read or merged. Not measured. Release 0.2.0 can't read such a run, so it is [rewritten at once](O42-no-way-back-after-a-lost-value.md).

**What is left.** The log says how many value files went, and not which keys. If a *table* is lost, older values of its keys can still show again: nothing else knows which keys it had, and hiding every older key would lose far more.

A salvage now [replays a lost table's records](OP6-a-copy-lost-writes-that-an-image-had.md) if any log has them. If none has, two histories that differ only in that table's keys leave the same bytes. Refusing reads in the table's range was weighed:
a manifest has no such range, and a hand-off's keys nearly always span the whole shard. So this stays the meaning of `--accept-loss`, and `KnownLog.EveryCopyOfATableIsLost` is expected to fail.

**The attempt.** We then built the only rule that shows no old value: a salvage that gives up a table gives up every older run too. 21 of the 24 seeds of `StaggeredImages` failed.
A copy from images of a running cluster nearly always lacks one late table, so the rule emptied the shards of the very backup that was being restored. Refusing those keys would fail the same reads.
That follows from the two histories: a rule that hides the old value in one hides a current value in the other, and a salvage promises to give up only what no node has. So it was not kept.

**The second attempt** refused instead of hiding. The salvage marks the runs beneath a lost table, and a read that finds a value there gets an error, until the key is written again. The code is [a patch](../patches/refuse-under-a-lost-table.patch), which leaves merges of such runs out.
It passes the expected failure. We then read every key once in the 24 seeds of `StaggeredImages`, and compared it with its last write:

| Of 4,643 reads | Latest value | Older value, or none | Refused |
|---|---|---|---|
| Today | 2,795 | 1,848 | 0 |
| With the patch | 1,358 | 368 | 2,917 |

So it locked half of the right values away, and 22 seeds failed. It also left a fifth of the wrong answers, as a key can lack a write without having a value beneath a lost table. A scan fails at the first such key, and so would the reload with `IFNEWER` that the runbook advises.

**Why there is no fix.** Let a key have the value `a` in a run that is left. In one history the lost records overwrote it, and in another they wrote a different key of the same length. No copy of them is left, so all that the nodes keep is the same in both, but for the lost table's hash.
A read therefore gets one answer in both. If that is `a`, it is an old value in the first. If it is nil or an error, the second has lost a write that was on two sound disks, and that goes for every key of the shard.
To tell them apart, something else would have to list the table's keys. That is one more copy, and the case is that in which every copy is gone. The same holds when the end of the log is lost, with no table involved.

So there are two answers, and the operator chooses. Until `--accept-loss` the shard refuses such reads, also after a plain salvage, which the test asserts. That order asks for the other, and says beforehand that older values may show.

**Not built.** A trimmed record stays in its log file until that is reused, and a salvage could search there. That helps only by luck, and those files also hold records that never committed. The test at first left such bytes, and now writes until they are gone.
