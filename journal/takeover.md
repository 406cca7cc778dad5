# A new leader among 4,000 nodes

Area: control. Kind: decision. State: current.

## The problem

`benchmarks/controller_load.sh` gave takeovers of 3.2 to 6.5 s, against a goal of 5. A status request held the leader for up to
100 ms. And 300 real nodes cost the leader twice what 300 stand-ins did, so its 27 to 32% of a core at 4,000 proved little.

All figures below are from 12 cores that other work overloaded.

## Takeover

Most of the miss was the benchmark: one thread ran all 4,000 stand-ins. With 100 to a process, the same controller took 3.6 s in
both of two runs.

But one run with the single thread had not ended after 50 s, and showed what a slow network would do. The leader dialled every
node that had not reported within 1.2 s: one controller dialled 36,000 times, and 32,000 handshakes timed out. Nodes that it could
not answer knocked at the followers. After 5 s it yielded to one of those, where the same began again, six times.

Now it probes at most 320 nodes a second that nobody suspects, and it yields only when no more nodes have arrived for 5 s. Takeovers
took 2.9 to 3.5 s in four runs, of which the lease is 2. The collapse was seen once in two runs and was not provoked again, so only
scripts in `tests/control/leadership_test.cc` show that the two rules work.

A leader that dies while it spreads a step leaves the nodes with two maps, and those with the other one get a whole map from its
successor. That was left: it is at most 450 kB a node.

## The leader's core

| Nodes | % of a core | Wake-ups a second |
|---|---|---|
| 300 stand-ins | 2 | 620 |
| 300 real nodes | 4.3 | 1,120 |
| 4,000 stand-ins | 33 | 3,236 |
| 4,000 stand-ins, with turns 0.5 ms apart | 30 to 34 | 1,900 |

Three fifths of the real nodes' cost was in the kernel, above all in sleeping and waking. Each node wakes the leader four times a
second, with two reports and two pongs. Stand-ins on busy cores send in bursts, and so hide that. On a quiet machine 4,000 nodes
could wake it 16,000 times a second, at up to 38 µs each.

| Option | |
|---|---|
| No pong for a reply | Halves the wake-ups. But a reply that arrives slowly must be answered, or its sender gives the link up |
| Rarer reports in a large cluster | Status would be more than a second old |
| At most 2,000 turns of the loop a second, after a burst of 200 | Chosen. It gains nothing in this benchmark, but makes its figure hold however reports arrive. A small cluster never meets the limit |

## Status

Every request, `/metrics` too, built a tree of 160,000 JSON values, and then searched it by name for the totals. The totals now come
from the reports, and the nodes are written as text: 15 to 26 ms for the first byte of 3 MB, against 49 to 63. Rendering on a
worker would need a copy of all that it reads, and was not tried.
