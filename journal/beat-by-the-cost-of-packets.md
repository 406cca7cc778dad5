# The far beat is 16 ms where packets are dear

Area: speed. Kind: decision. State: current.

**Result.** Gateways make their rounds every 16 ms while a third of their owners lose over a tenth of their time to the
kernel or to waiting for a core. That saves two fifths of an owner's sends and half of its syncs, and adds 6 ms to a pipelined
write. A lone write is as quick as before.

## The problem

Once every link is used in every beat, an owner's packets follow the beat and not the load. On [the fleet](fleet-of-0.6.0.md) its
loop spent 11% of the time in the kernel and waited for a core for 26%. Where packets are cheap, a longer beat would only add
latency. And it lowers the very cost that it would be chosen by.

## What each beat gives

This is [the rig](flush-when-the-round-is-in.md#what-it-gains-by-itself) at 5,000 writes a second for each owner, with one turn for each row.
The first three rows are from before the slow tick, which took about 300 sends off each.

| Beat | Owner's sends; wake-ups; syncs | Gateway's sends to nodes; to clients; wake-ups | Pipelined p50; p99, ms | Lone p50 |
|---|---|---|---|---|
| 8 ms | 2,032; 2,383; 268 | 3,148; 4,761; 2,241 | 20.0; 27 | 10.9 |
| 16 ms | 1,303; 1,507; 131 | 1,707; 2,711; 1,276 | 24.8; 33 | 11.5 |
| 24 ms | 1,004; 1,208; 97 | 1,258; 2,077; 990 | 31.7; 46 | 10.6 |
| Packets cost 50 µs: at first | 1,703; 1,659; 185 | 3,142; 4,850; 2,404 | 20.2; 26 | 11.6 |
| **Some seconds later, by itself** | 989; 1,014; 91 | 1,710; 2,874; 1,342 | 26.1; 35 | 12.0 |

24 ms saves two fifths as much again as 16 did, for more latency than 16 added. On 32 virtual machines, 16 ms by itself saved only a
ninth of the CPU, since much of the cost there did not follow the beat. So there is no third step.

## The rule

- **An owner measures its overhead** (`PacketCost`): the time for which its loop had work, less that in which it ran the program.
- It asks for 16 ms after three seconds in a row above 10%, and for 8 again after sixty below 2.5%. Twice the beat would have to
  cut the overhead to a quarter to make it swing, and even then the short beat would last seconds in each minute.
- It says so in its answer to each hail, in a field that older gateways ignore. Older owners ask for nothing.
- **A gateway follows a third of the owners that it writes to,** since a pipeline waits for its slowest. All hear the same owners,
  and so change within about a second. The longer beat is a multiple of the shorter, so rounds still coincide meanwhile.
- A link whose owner asks for it counts as far, and an owner asks only while far writes come. On the virtual machines four gateways
  of 14 were near most owners, and their writes had kept every owner at 250 flushes a second.
- An owner uses its own choice for its lull and its longest wait. It clocks itself by the rounds, so it need not know theirs.

On those machines the overhead was 26% at 8 ms, 19% at 16, and 13% with longer rests too. So the plan's threshold of 25% would
have swung, or never been reached. With cheap packets the rig never left 8 ms.

## Options

| Option | Outcome |
|---|---|
| The loop's busy time | It rises with useful work too, which no beat saves. Not built |
| The time spent in sending | It lacks the wake-ups and the waits for a core, which are most of the cost. Not built |
| Each gateway judges by its own loop | They would disagree, and owners gain only if all change. Not built |
| The controller decides | It needs a new field in the map, and a leader. Not built |

## What it costs

A client that keeps a fixed window of writes in flight loses up to a quarter of its rate at the long beat, by reasoning. An owner
that is short of a core for other reasons asks for it too, and gains by it. The kernel samples its own share, so a single second
may be off. The way back to 8 ms has run only in a unit test, and no mixed cluster has run the rule.
