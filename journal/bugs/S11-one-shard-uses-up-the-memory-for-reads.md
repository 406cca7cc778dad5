# S11. Large reads of one shard used up their node's memory for reads

Area: speed. Kind: bug. State: fixed.

It came with the budget for reads of [S6](S6-conditional-writes-over-large-deep-values.md) and [S9](S9-large-reads-get-a-false-clusterdown.md). No answer is wrong.

**Found by** a model testing that budget.

**How it showed.** The victims are large requests to another shard of the same owner: an `MGET` of 500 keys, a `DEL` of 2,100, a `GET` of 600 kB, or `SET IFEQ` on that value. They normally take 10 ms.

- The holders are frozen, and four connections retry an `MGET` of 30,000 deep keys. The victims, whose data is all in the top, wait about 1.5 s each, and one in seven gets `-OVERLOADED`. 0.2.0 answers within 0.2 s, with no error.
- With no fault, four connections read one tag of 2 million tiny keys. About one victim in five gets `-OVERLOADED`. With pages of 5,000 none does.

A small `GET` stays under 40 ms.

**Cause.** `ReadMemory::large` is one line of 64 MiB for the whole node, served in order, and a grant lasts as long as its attempt. An `MGET` of 410 keys or more reserves on its first try, before anything shows that its
shard can answer, and keeps the grant for `request_timeout`. A range's room grows to the whole budget and is held for up to 6 s, while those behind it may wait only 1.5 s.

**Fix.** A `ByteBudget` may have spare bytes, and that of an owner or backup has 32 MiB. A read that would wait takes them out of turn, if its shard then holds no more in all than three quarters of the spare bytes
that were free. So the shard that holds the budget gets none, each other shard leaves some to the next, and nobody in line waits longer.

**What was considered.** A cap on one shard's share. One read may need all 64 MiB, two slow shards would fill two halves, and a node with one busy shard would be slower.

**Test.** `LargeReadsOfOneShard.StarveNoOtherShardOfItsOwner`, `SpareBytes.*`. On real processes, the first case with `MGET`s as its victims was refused 2 times in 35 before, and never after (one run each).

A model that had not written the fix then ran both cases with all four kinds of victim. None of about 700 requests was refused in the first, nor of 790 in the second, and the slowest took 0.11 s.
The long scans still refuse one another: 10 of 17 got `-OVERLOADED`.

**Cost.** Up to 32 MiB more on an owner or backup. Speed was not measured. No format changed.

**What remains.** A read of over 24 MiB still waits in the one line, and many slow shards together can use up the spare bytes.

A holder has a line of its own for large reads, which got no spare bytes. Its grants end with the disk's reads, and a range holds one only for a step. Eight connections read 30,000 deep keys or 50 MB at a time
from two shards, and a cold `GET` of 600 kB in a third took 0.64 s at most. No read waited in a holder's line (`deep.reads_put_off`). That was not tried with a slow disk, which would slow every shard alike.
