# What a light load costs

Area: speed. Kind: decision. State: current.

**Problem.** The default local cluster took 0.8 cores for 10,000 writes a second, and the goal was 0.3. Hardly any of that is work on writes. The processes woke 25,000 times a second, 9,000 of them in the gateway and 8,400 in the two write nodes' loops.

Figures are from clusters that ran side by side on a busy virtual machine, so compare only within a row.

| Change | Load | Cores before | After | Median write, ms |
|---|---|---|---|---|
| One sync in a beat | 10,000/s | 0.90 | 0.88 | 4.3 to 4.8 |
| The same, with three write nodes and direct clients | 250,000/s | 1.76 | 1.64 | 8.1 both |
| The gateway reads pure writers once in a beat | 10,000/s, two rounds | 1.05; 0.96 | 0.90; 0.82 | 4.5 to 5.4; 5.3 to 6.2 |
| The same | 60,000/s | 2.01 | 1.77 | 5.1 to 6.0 |

All the day's changes together took it from 1.48 cores to 1.14, in a busier hour. That is 0.6 if the start was 0.8. **The goal is missed.**

Neither change slowed clients that wait for each reply. With 4,000 of them a write cost 18.7 µs before the first and 18.5 after. Thirty-two of them made 15,800 writes a second before the second and 17,800 after.

## One sync in a beat

A write node synced its own flush, and a moment later the records that its partner had flushed at the same beat. A stream's sync now waits until 1 ms after the beat. At 250,000 writes a second, 230 flushes then made 381 syncs, not 516.
A third member synced once for each owner at each slow beat, and now does so once in all. The beat moved to the wall clock, since boot clocks agree only on one machine, whose nodes are never partners outside a local cluster.

A fixed moment for every sync would have made it exactly one. But a flush waits for the last commit, so one that missed that moment would lose a whole beat, and a closed loop up to half its rate.

## Writers at the beat

Their sockets go into a second epoll set, which is polled 1 ms before each beat. Only the node knows whether writes wait for the beat anyway, so its replies say when they don't. A connection stays there only for 32 ms after it last had
all its replies, because the gateway must see at once when a client that has waited in vain hangs up. Heavy streams are left alone: reading a whole beat's input at once would make it miss that beat.

## What is left

| Part | Cores, of 0.82 |
|---|---|
| The cluster with no load | 0.13 |
| The gateway | 0.23 |
| The write nodes' loops | 0.29 |
| The logs' threads | 0.10 |

The first row overlaps the others. With a generator that sent everything once in a beat, and no reads, the cluster still took 0.59 cores where the usual load took 0.94. So at a beat of 4 ms no batching of input reaches 0.3.

| Option | Why not |
|---|---|
| A beat of 16 ms for thin streams | It might come near the goal, but would triple the wait of every write on a cluster that has CPU to spare. |
| Resting each loop for 1 ms, as under a heavy stream | A read passes five turns, so it would take about 3 ms, not a fraction of one. |
