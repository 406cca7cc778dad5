# An owner that had been paused set deadlines in the past

Area: time. Kind: bug. State: fixed.

**Found by** a model that read the clock's code, before any release. **Fixed**, in two steps.

**How it showed.** A write node was paused for ten minutes, and its boot clock stood still, as a virtual machine's may. Of the next 300 writes with five minutes to live,
all were acknowledged and 30 were soon gone. With a second write node, 8 were.

**Cause.** The cluster's time runs on the boot clock, so the node was ten minutes behind until polls had corrected it, three seconds later. Only a leap forward had a guard.

**Fix.** A wall clock that gains over a second on the boot clock makes the time unknown until another machine answers. A node that sees a later time on two clocks
takes the time from the others. One of the two may be its own wall clock. One witness would let a single wrong machine move everybody forward.

**Tests.** `FrozenOwner.*`.

**The rest (EX3).** If the wall clock missed the pause too, the node could not know until its next poll, up to a second later. That mattered whenever it still owned shards:
as the only write node, or with the controllers down. Nothing on the machine shows such a pause, so only an exchange with another that begins after the command arrived can.

| Option | Why or why not |
|---|---|
| The log's second member checks each batch's time | It costs no latency. But the record is in the owner's log by then and commits in the next epoch, so the early deadline would stand, under an `-UNCERTAIN`. |
| The same, and the owner then logs corrected deadlines | It must know which deadlines were relative, and a crash between the two records leaves the wrong one. |
| The connection waits for an answer before it parses on | One round trip for each buffer of input would cap a gateway's link. |
| Check only if there is no other write node | The controllers may stop during the pause. |
| The write waits for one other machine's word | Chosen, as `ClockCheck`. All writes of a turn share a question, and a refused one was surely not applied. |

The price is one round trip, with no sync, for a write that sets a deadline, and for the node's writes that arrive meanwhile. At first they waited in their shards' queues. That took
`SET ... EX` from 3.99 to 4.84 µs over all roles, in one pair of runs side by side on a busy machine, since each write went cold as a node of a list. They now wait in the stage's arrays, and go to the queues only after 20 to 40 ms or 4 MiB.
That took it from 5.44 to 4.82 µs. Beside the build from before the fix it took 4.81 against 4.52, with a median of 24 ms against 21, but other changes lay between those two. `SilentWitness.*` tests the waiting.
In a cluster of two machines the two times can drift apart, so a witness counts against the owner only if its lead came in a jump.
