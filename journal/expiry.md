# Expiry by the logged time of day

Area: time. Kind: decision. State: current.

Users had no deadlines for commands, and retention meant reading every row. Copies that expire keys by their own clocks disagree, and a key returns when the next owner's
clock is behind. So a value is gone only once the shard has logged a time past its deadline. [measured-time.md](measured-time.md) has the first design.

## Choices

The options that lost were reasoned about, and not built.

| Question | Chosen | What lost, and why |
|---|---|---|
| When is the time logged? | When an answer meets a deadline that only the clock has passed. The read is then repeated. | A stamp before each read makes every read wait for a disk. Ageing the first answer is wrong, since a `PERSIST` may commit between it and the stamp. |
| And for a scan across shards? | The shards of the overdue rows log it, and after two rounds all do. | Keys that go make way for those of other shards, so asking only the named ones could take a round for each shard. |
| Does a blind `SET EX` stamp? | No. It takes the path of `SET`, with six more bytes. | Nothing depends on the time until somebody looks. |
| What do caches hold? | Rows as stored, which each read ages. | An aged row would show an expiry to a read of an earlier position. |
| What if a start's clocks are far ahead? | Nodes go on from the time that they saved, until an operator confirms. Keys expire late meanwhile. | Hiding the keys and only holding merges back. They could then be recovered only by letting expired keys return. |
| Where is that guard? | In the cluster's clock. | In each shard. One that has never logged the time has nothing to compare with. |
| How does a run tell when it is garbage? | Sixteen quantiles by bytes, and each value file's last deadline. | Four quantiles never notice a fifth of short-lived data among long-lived. |

## What the tests found

- The controller copies a report field by field, and dropped the node's doubt about the time. The test on real processes with shifted clocks found it.
- A value file's last deadline was computed and never stored.
- `GETEX` was written from memory to look the key up before it checks its number. Valkey 9.1 does the reverse, as the random comparison showed.
- The checker takes an expiry for an uncertain "delete if equal", so it needed no new search. In 700 seeds it found one wrong answer: in seed 615 a scan across shards
  showed a value 9 s after its deadline. The cause was not traced. A coordinator that did not know the time took no row for overdue, and now asks the owners.
  An owner that did not know the time [showed such values too](bugs/EX1-overdue-keys-were-shown-while-the-time-was-unknown.md).

## Not measured yet

`benchmarks/mass_expiry.py` and the case `expiring` of `benchmarks/compare.py` have not been run.
