# LIM4. Cold conditional writes beside many small records stopped every write node in turn

Area: speed. Kind: bug. State: fixed.

**Found by** a tester (a model). In one tag, 20 connections pipelined `DEL`s of stored keys, and two pipelined `APPEND`s to
values of 40 KB. One loop stood still for 13 s, and all three write nodes were found down.

**Cause.** Each commit visited every waiting lookup, and searched every uncommitted batch for its keys. Each such `APPEND`
ends a record, so the cost was the lookups times the square of the batches.

**Fix.** `SoughtKeys` lists the lookups by key, and a commit visits only its own keys. `Batches` indexes its keys once more than
eight batches are uncommitted and somebody searches them.

That alone would have left one product: a deep pipeline that waits for one key, times the commits of that key. So only the first
write of a lane keeps its row up to date. The others drop the row at its first change, and ask memory when their turn comes.

**Tests.** `test_long_turns.py`, in which a request of the deep pipelines had cost 11 times one of the shallow, and now costs
0.7 times. `Decision.APipelineThatWaitsForLookups*` and `Decision.SeesTheLastWriteAmongMany*`. The tester's case has no stall
over 0.04 s, and no error.

**Cost.** One allocation for each key that is looked up.
