# Ordering a connection's commands

Area: gateway. Kind: decision. State: current.

**Problem.** Commands on one connection must take effect in order for each slot, but writes take milliseconds and reads
take a separate path through the node. Meter traffic is pipelined and mixes both, over many slots.

**Options.** Only the last was built; the others were reasoned about.

1. One command at a time. A connection gets one write for each commit.
2. Drain the connection at each switch between reads and writes. A mixed pipeline then behaves like option 1.
3. A lane for each slot in flight. Writes go back to back, reads go together, and each kind waits only for the other
   kind in its own slot. Replies leave in order from a ring.

Reads that go together can be answered at positions in either order. Running them one at a time would be simple, but a
pipelined read of one meter would pay a confirmation for each key. So an answer that is older than an earlier one is
fetched again. The answers behind it are fetched with it: otherwise each would be overtaken in turn, one round trip apiece.

**Cost.** Measured on loopback against a backend that does nothing, with redis-benchmark (16 connections, pipelines of
200, 100-byte values), as user time of the server for each command, event loop included; one run on a shared machine:

| Command | Time |
|---|---|
| `SET` | 130 ns |
| `SET ... IFNEWER` | 370 ns |
| `GET` | 380 ns |

A plain `SET` allocates nothing. In its profile the slot's CRC and the table of lanes take about a fifth each.

**After a refusal.** A write accepted behind one refused with `MOVED` swaps with it when the client retries. Refusing the
slot for the rest of the connection starves redis-py, which retries on the same connection. Refusing for a fixed time
would use up its tries, which have almost no pause. So the first version lifted the fence on evidence that the
socket had run dry since the refusal left: a short read, 20 ms of silence, or more bytes than the socket buffers hold.

The simulator broke that in 39 of its first 200 seeds, in three ways. A write that the fence refused did not raise it
again. The refusal could sit in a cut link while the client went on sending. And the fence could lift while a write that
had already been read still waited behind a slow read. Now each refusal raises the fence, the client's machine must have
acknowledged the refusal (`SIOCOUTQ`) 10 ms earlier, and the slot's lane must be empty. The price: a client that retries
with no pause at all never gets through on that connection, so after a second in which the slot could have been served
the connection is closed. What remains uncovered is a program that leaves a refusal unread in its socket and keeps
sending; nothing in the protocol tells that from a retry.

**After an uncertain write.** The lane lets a read go once the write before it has an answer, and `-UNCERTAIN` is one. But that write
is still in the owner's log, and a confirmation needs no sync, so the read could miss a write that then committed. A client that asked
whether its write had landed was told no. The history checker allowed that, since an uncertain write may take effect at any later time;
the independent check caught it, once reads ran beside their confirmation and lost the race every time. A shard's reads and scans now
wait until such writes have committed or their epoch has ended. Holding only that connection's reads would need the lane to outlive its
reply, and a shard whose log has stood still for 3 s loses little by it.

That left the promise marked as checked while the checker still excused the case, and one of its tests demanded the excuse. The
checker now keeps an uncertain write that was seen in its place on its connection, before later reads and scans. With the wait
taken out, 73 of the seeds 7100001-7102000 then fail; with it, none. So the simulator had been running into the bug all along. The
first try also raised two false alarms: a scan of an empty range is answered without a read, so it says nothing of the write before it.

**Large replies.** A read's size is unknown until it is answered. Reserving 16 MiB for each would allow almost none in
flight. Instead an answer that is ahead of its turn and over the budget is dropped, and read again later. That is safe
because the slot's later writes are still waiting for it.

**A wrong guess.** The bound on unread output began at 1 MiB. redis-py sends a whole pipeline before reading, so a long
pipeline of reads would deadlock against it. It is 32 MiB, under a bound for the whole node.

**Checked against Valkey 9.1.** 12,000 random commands on keys, in and out of `MULTI`, in both protocols, gave the same
bytes, but for the wording of a nested `MULTI`'s error. The first run showed that `MSET` with an odd argument is an error
at `EXEC`, not when queued; that now matches.
