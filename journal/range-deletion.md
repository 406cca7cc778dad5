# Deleting a range

Area: storage. Kind: decision. State: current.

**Problem.** To drop a meter's old readings, a client had to read every row and send its keys back, and a write that came between
the two steps was missed. `DELPREFIX` and `DELRANGE` do it in one atomic step inside a tag.

The keys may lie on a merge node, so finding them takes a round trip, during which other clients go on writing.

| Option | Verdict |
|---|---|
| A range tombstone | The write is tiny. But every read and merge must heed it, it gives no count, and deleted keys could not remember their versions. |
| Hold all writes of the slot while the keys are read | The first design. Other clients of the slot would wait for a cold scan, and the deletion would wait for two commits. |
| Read, and start again if the range was written | A queue that is written all the time could never be trimmed. |
| **Read, and lay the later writes over the answer** | Chosen. |

A conditional write already steps aside while its key is looked up, and commits bring the answer up to date. `RangeRows` does the
same for a range: it sees each batch that commits during the lookup, and those that are still uncommitted at the decision. Only the
deleting connection's later commands for the slot wait. The log gets ordinary tombstones, so no format changed.

**`LIMIT` was the trap.** Callers stop when the count is below the limit. If others have deleted some of the keys that the lookup found,
a short count would say that the range is empty while more keys lie beyond the answer. So the lookup asks for 16 spare keys, and if
too few are left it is repeated with twice the limit.

A range deletion can't be part of a `MULTI`, since a transaction reads either named keys or one range. The checker takes one
with no `LIMIT` for a `DEL` of every key in its range, and checks its count only when that is none or all. With a `LIMIT` the reply does not say which keys went, so those have scripted tests only.

## What it costs

`benchmarks/commands.py` times each string command on one slot, directly and through a gateway. These figures are from a busy machine.
Pipelined, the commands that change one key ran at 290,000 to 500,000 a second, about as `SET` did on that slot, and `DELPREFIX` of an empty
range at 45,000 to 53,000. That was the widest gap. One `DELPREFIX` of 50 keys took 0.6 to 0.7 ms, as an `INCR` did, and one of 65,536 keys 25 to 38 ms.

The guess was that each deletion of a pipeline waited for its own lookup, so the next 32 now look up together. In three alternating
runs, the direct rate went from 98,000 to 103,000 a second to 99,000 to 139,000, and that through a gateway from 84,000 to 101,000 to
94,000 to 100,000. That is within the noise, so the guess was wrong for keys in memory: the rate is that of `PREFIX`, and the cost is the
scan itself. The change stays because it saves a round trip each when the keys are on a merge node, which was not timed.

Thinking about that pipeline showed a worse fault. Deletions of a thousand tags would each have looked up 65,553 keys at once, which is
about 10 GB of rows. A first lookup now asks for 256 keys at most, and a node runs only four longer ones at a time.
