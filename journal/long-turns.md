# One budget for each turn of the loop

Area: speed. Kind: decision. State: current.

**Problem.** Four kinds of plain load on one tag stopped a write node's loop for 3 to 14 s:
[LIM1](bugs/LIM1-reads-of-one-large-value-felled-every-write-node.md),
[LIM4](bugs/LIM4-lookups-beside-small-records-felled-every-write-node.md),
[LIM5](bugs/LIM5-the-search-for-receipts-felled-the-heirs.md) and
[LIM7](bugs/LIM7-short-scans-of-a-large-tag-felled-every-write-node.md). The node was found down, and the load felled each heir.
Writes had a budget in bytes, scans one that held only beside writes, and the rest had none.

**The rule.** No turn serves requests for over 10 ms, and no request costs more for the queue behind it. Slices alone would have
turned stalls into starvation, so each quadratic path got an index too.

## The budget

`TurnShare` judges by the length of the turn, which `Runtime` gives. A write node has seven: input, connections' steps, writes
that arrive, writes that have waited, fetches of reads, scans and large commits.

| Option | Why not, or why |
|---|---|
| Answer probes from another thread | Not built. Clients would still wait 13 s, and neighbours would still accuse the node |
| One deadline for all work | Not built. Input comes first in a turn, and would leave nothing for the replies that free its memory |
| A fixed slice for each kind | Not built. Kinds run inside each other, so a slice that began during the input would be over before the queues' turn |
| **4 ms for all, and then 0.8 ms more for each kind** | Chosen. An ordinary turn never meets it, and every kind moves in every turn |

- **The budget is in wall time,** since that is what a probe waits for, and the CPU clock costs a system call. A turn that has
  lost its core ends early, which costs one more `epoll_wait`.
- **Plain writes read the clock once in 2 KiB of input,** and a commit only for a record of 8 KiB or more.
- **Each connection gets its first KiB in any turn.** A line of connections would not have been fair, since a stream offers its
  input again only after all in the line have been resumed.
- **A queue asks only after its refusals.** If a turn could end between two writes of a lane, the second could pass the refusal
  of the first.
- **The simulator's clock stands during a turn.** There a turn's length is the sum of estimates, and a `Chaos` site ends turns at
  random.

Scans still have their shorter slices beside writes. Those are a priority, and not a bound.

## The check

The loop measures its turns in CPU time. It counts those of 25 ms in `loop.long_turns`, and logs those of 100 ms. Every test on a
local cluster fails at one of 2 s, and `test_long_turns.py` at 500 ms. Those bounds are wide, since a busy machine stretches
even CPU time.

`benchmarks/request_pairs.py` runs all 105 pairs of 14 kinds of request on one tag, at depths of 100 and of 1,000. With the four
indexes in place, only pairs with large `GET`s grew by more than twice, and made long turns. We had blamed the walk in
`PlainReads` for LIM1, but with that fixed the node still served 35 reads a second. Its page has the rest.

## What it costs

These are nanoseconds of the owner's loop for each write of `tercet bench`, old and new alternately, on four shared cores of a
busy machine. The noise is larger than any difference.

| Load | Release 0.6.0 | With the budget |
|---|---|---|
| `SET` | 1,933; 1,794; 1,594 | 1,634; 1,710; 1,579 |
| Mostly `IFNEWER` and `SET` | 3,321; 3,039; 2,967 | 2,985; 2,806; 3,054 |

## Where the rule does not hold yet

No node was found down for any of these.

- **One request is one piece.** The largest `MSET` still takes some hundreds of milliseconds.
- **A backup applies all the records that it has read.** Under `MSET`s of 1,000 keys that pack well, it had turns of about 45 ms,
  and a `PING` waited for 0.3 s. The write nodes had none of 25 ms.
- **Reads that wait for holders are all looked at together.** With 400,000 cold `GET`s in flight and every holder paused for 4 s,
  the owner had 33 turns of 25 to 138 ms. We think that `ReadQueue::Advance` makes them, but did not profile it.
- **A gateway keeps its own bound,** `Session::YieldIfLong`, and a replay keeps its `Slicer`.
