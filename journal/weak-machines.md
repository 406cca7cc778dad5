# Weak machines, and overloads that pass for faults

Area: control. Kind: decision. State: current.

## One weak machine

On 27 virtual machines at 800,000 writes a second, one write node of eight had 2.6 of its 4 cores stolen for the whole run. Write p50 was 573 ms, and p99 4.4 s.

| Medians under load, ms | That node | Its peers |
|---|---|---|
| Loop delay | 13.5 | 1.2 |
| Round trip | 35 | 6.5 |
| Commit p99 | 312 | 93 |

The [rule for relief](relief.md) saw it only when a reading passed 50 ms and its wait was four times its peers'. It then took half of its shards, and gave them back by steps. The node had 68 of its 128 at the median.
We had assumed that half the load halves the harm. But a pipeline spans all owners, and the node's commit p99 was 220 to 440 ms with half a share, and 311 with a third.

| Option | |
|---|---|
| Lower the floors of the old rule | Only reasoned. That is the rule of 0.5.0, which collapsed: sound nodes of this run passed 25 ms in single readings |
| Keep shards away while the probes stand out | Not enough alone. With no shards its loop delay was 0.2 to 0.5 ms, and its round trip once no longer than its peers' |
| Lower floors that must be passed for half of the last 20 s or so, then every shard, then minutes of waiting | Chosen, together with the row above. It is `WeakMachine` |

The wait is 4 minutes, then 16, then an hour, and it outlasts a change of leader. A restart of the node ends it. A relapse is proven in about 5 s.
The rule takes one owner in eight, and none if the others' loops would then be over 90% busy. Two other write nodes of that run had spells of a minute that would have passed it, and relieving them too would have overloaded the rest.

Two first versions failed tests. One blamed a loop that was late with work among peers that lagged by 100 ms, so the peers must now lag by under 50. The other gave shards back in a calm spell of 6 s, so the probes must be calm for 30.

The floors were read off that run's status records. The tests replay figures of that size on stand-in nodes. [Its first run on real machines](stolen-time.md) made the machine the unit, and added stolen time.

## On real processes

These are local trials, once each, with `tests/support/slowdowns.py`, 64 shards and 3,000 writes a second. One write node of four is slowed, unless the row says otherwise. No answer was wrong.

| Fault | Outcome | Clients' write p99, ms |
|---|---|---|
| A round trip of 48 ms | This rule took every shard after 16 s | 105, then 6 |
| The same of 44 ms | Nothing | 94 to 137 |
| One node of two: 30 ms, and stopped for 30 ms in 60 | This rule, after 18 s. It still took over when the other was killed, and a restart ended its wait | 127, then 14 |
| The same for only 8 s, one node of four | Nothing | 130 |
| Stopped for 140 ms in 200 | The old rule took every shard | 139, then 6 |
| Stopped for 60 ms in 70, at 40,000 writes a second | The old rule, in two steps | 65, then 14 |
| Stopped for 110 ms in 150 | The old rule took half, and **this rule never took the rest** | 108, then 103 |
| Stopped for 70 ms in 100 | Half. After a spell of 8 s they were back in 12 | 72 |
| All three of three stopped for 70 ms in 100 | Nothing | 77 |

The leader put the wait for that half-relieved node at 83 ms, under the floor of 100. An idle node's commits fit between its stops, so their p99 shows none. We left the floor, since only real machines can say what a lower one costs.

The first row was logged as a lack of CPU. And by reading, a node with a steady round trip of 25 to 50 ms always lags, so it never got back a share that it had lost for any reason. A test on stand-in nodes confirmed that.
Now a lag that is all in the link is named `slow-link`, and holds a share back only after this rule has taken it.

## Names

The same run logged "is unwell" 113 times for three nodes, as a name lasted 1.5 s and flipped between CPU and link. A name now lasts twice as long each time that it comes back, up to 30 s, and a late loop explains a late link for that time.

## An overload that stops loops (JU1)

In the simulator, with write nodes 40 times slower than real ones, seven of eight stood still together for seconds and were found down. Four rules then took duties from sound nodes.

| Rule | What it saw |
|---|---|
| A node that returns on a slow link | Pings that had waited for loops |
| A node with no shards whose loop is late | Its peers were prompt, since they had lost their shards too |
| A backup whose log trails | Probably that its owners stood still |
| A merge node that falls behind | Probably the same |

Each could have had its own exception. One fact covers all four: work has stopped the loops of two or more owners, and a quarter of all, in the last 30 s. Only stalls without CPU, and disks that hang or fail, cost duties then.
That scenario went from seven cuts to none. Its nodes are still found down and fail over, since nothing tells a loop that is silent for seconds from a frozen one, and one was called unreachable at its address.
