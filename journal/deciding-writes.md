# Deciding conditional writes, and one home for each request

Area: log. Kind: decision. State: current.

## The problem

In 0.1.0 a conditional write locked its slot, waited for the slot's last batch to commit, looked its keys up through the read
path, and then waited for a second commit. With 60% of writes being `IFNEWER`, a write cost 23 µs against 5.8 for blind ones.

The same shape hid a bug. A write was checked against the debt at a gate, but charged only after its lookup, so any number could pass
the gate on the same room: 26 MB against a limit of 1 MiB. The log then fell behind, and the rest were refused as an outage. Plain writes
behind a locked slot or a scan's hold went the same way. A second leak was found by reading: the room was worked out anew from the logs'
size, which left out open batches, so the same room could be given out again within one turn.

## The design

A write is checked, decided, charged and appended at one moment. Its key's state comes from the uncommitted batches, else from the top, else
from a lookup. All options below were only reasoned about, except the chosen ones.

| Question | Options | Choice |
|---|---|---|
| Where is a write charged? | Reserve at the gate, or check at the append | At the append. Reserved bytes that wait for a dead holder would either stop the whole node, or come back all at once and pass the bound on uncommitted bytes. |
| How are uncommitted writes found? | Hash every write as it is added; chains by slot; an index that is built when first asked | The last, so traffic with no conditions pays nothing. Chains by slot are long for one hot meter. One index for each batch was built first, and [replaced](request-path-cost.md). |
| What waits behind a lookup? | The slot, the key, or the connection's slot | The connection's slot, which is the least that the promise of order allows. In the rollout mix it hardly changes latency, since replies leave in order anyway. It matters when holders are slow: other clients' blind writes go on. |
| How does a lookup stay true while others write the key? | Look at the top again; keep committed batches while a lookup is out; void it and ask again; update its rows at each commit | Update the rows. The top can't say that a key is unchanged, and is of no use during a replay. Keeping batches has no bound under large values. Asking again can starve a transaction on hot keys. |
| When is `IFNEWER` decided? | At once, or some writes later | Up to 256 writes later, or at the end of the turn, after a prefetch. |
| Is a `DEL` counted beside its commit? | Log a tombstone that inherits its version, or look up first | Look up first. It is 2% of writes, the lookup mostly ends within the batch's own wait, and an inheriting tombstone would complicate every merge and read. |

The order of the connection's lanes in `resp/` changed too. Any command with a job, such as a `DEL`, used to put every write of the connection
into a hash table. Only reads need that, so writes are now counted only once a read follows them.

Reads had four layers of retry on the owner and two more on a backup. `ReadQueue` is now the one for both. An answer and a confirmation hold for one
epoch, so the end of an epoch restarts every read, where 0.1.0 kept a confirmation that had already come. That costs a redirect for
the few reads in flight at a move.

## What went wrong

The simulator failed 3 of the first 200 seeds with "a value that nobody wrote", always from a backup, and right again on the next read. We suspected the
new index of batches, and then the log's compression. Printing the value as it entered the reply showed it whole. The cause was a use after free: a backup's attempt
could end at once, and the queue then cleared a flag in the freed request, which by then was a socket's buffer.

`models/decide.pml` has 3.0 million states. Taking out any of its seven rules gives a counterexample.
