# Turning slow merges into slow writers

Area: storage. Kind: decision. State: current.

**Problem.** Offered twice what the merge nodes can drain, writers must slow smoothly and then be refused, with memory and
disk bounded. The parts existed, and had run only in unit tests. `benchmarks/scenarios.py --scenarios debt` ran them on real
processes: two write nodes with a debt limit of 256 MiB, one merge node, 5 million keys. The merge node is slowed by
`merge_bytes_per_second`; one uncapped core merges more than the cores at hand could offer.

## Run counts alone held nothing back

The first rule spaced a shard's hand-offs once it had 24 runs. At 150,000 writes/s and a cap of 24 MiB/s, no writer was
slowed in a surge of 120 s. The script failed on that and kept no timeline, so we have no figure for the garbage. By
reasoning, the rule has two holes. It ignores space, which for large values is all that grows. And it limits how often
hand-offs come, not their bytes: a delayed hand-off is simply larger.

| Option | |
|---|---|
| Stop a shard at a bound on its garbage | Only reasoned. Shards fill in step, so all would stop together, for as long as a full merge takes |
| A rate in bytes a second that falls with the garbage | Only reasoned. It needs a constant that fits one kind of machine |
| Gear hand-offs to merge progress, by a factor that falls with the whole node's strain | Built (`src/deep/merge/intake.cc`). Merges advance steadily, and a sum over shards changes slowly |

With the gear the deep files level off near 1,050 MiB, for 470 MiB freshly loaded.

## What each run then showed

| Seen | Cause | Change |
|---|---|---|
| 112,004 `CLUSTERDOWN` and 3.8 million writes on lost connections | Under the brake the oldest write is always at its deadline. By the code, any moment without a serving log then counts as an outage and refuses the whole queue, and the fence closes the connection | A shard is down only after it has not served for `request_timeout` |
| 181,725 client timeouts; seconds from -92% to +55% of the mean | A queue of 64 MiB and a wait of 1.5 s pass about 90,000 small writes a second. The rest piled up in sockets | After one vain wait, writes wait a fifth as long |
| Found by reading, at the same time | The merge cap counted compressed bytes and steps count expanded ones, so the end of each merge was free and earned nothing. Urgency was capped at 1, so ties went to the lowest shard | Every step counts; urgency is strictly ordered |
| After these three: no error but `OVERLOADED` and `MOVED`, and -9% to +37% | | |
| The rate fell to 30,000/s after a second merge node joined, with 14,692 `MOVED` | Ownership moved. Balancing weighs accepted writes, so a throttled owner looks idle and is given more | No skew while a less busy owner is throttled |
| In a simulated test with large values, 6.7 times the live data | One tick at a strain of nearly 0 earned a huge credit, which faded too slowly. Our first guess, that the test's bound was a little tight, was wrong | Credit is not saved |
| Three merge nodes drained 160,000/s, not three times 72,000 | A newcomer is idle, so it counted as having room, and the others were relieved on top of the even split. A unit test gave it 27 of 64 shards | Relief waits 10 s after a merge node joins |

We thought then that the write nodes' own brake needed no change. It did; see below.

## The ten-minute run on a shared disk

It came before the last change above. From 68 s to 495 s into the surge every second lay between 64,200 and 82,800
writes/s, around 72,900. Then, for a minute, the rate swung from 9,000 to 191,000, with timeouts and `CLUSTERDOWN`. A second,
lightly loaded cluster on the same disk had a p99 of over 2 s in that minute, while other work used the machine, so we blame
the disk. Debt stayed under its limit, and no answer was wrong. Two merge nodes drained 1.86 times as much.

We then repeated it in memory, with the last change. The surge was smooth, but when the second merge node joined the run had
5,329 `CLUSTERDOWN` and 158,875 writes on closed connections.

## Where `CLUSTERDOWN` came from

Our guess was a stall of 2 s, from a build on the same cores, which made shards look down. The saved timeline said otherwise: read
p99 climbed through 223, 729, 1,560 and 2,080 ms over seven seconds, while writes kept committing. That is a queue growing. And 2% of
the writes are `DEL`, which looks its key up in the deep levels.

Six busy loops on the cores of the merge nodes and backups, for 12 s from the join, gave the same curve, with 10,510 `CLUSTERDOWN`
and 160,000 writes on closed connections. A run with no such load still had 7 `CLUSTERDOWN`. There were three causes:

| Cause | Change |
|---|---|
| A lookup that timed out was "unavailable". That is `CLUSTERDOWN`, which raises the connection's fence for the slot. A client that never stops writing leaves no moment to lift a fence, so after a second its connection is closed | Holders that are up and late mean `OVERLOADED`, which fences nothing |
| A read that was 100 ms late went to every holder, and to all again every 200 ms. In a simulated test with holders 600 ms late, 1,000 reads became 4,064 | A holder that answers is not asked twice, nor left for one that is also slow: 1,627 |
| An update had one deadline for the debt and for its lookup. One admitted at the last moment had no time left to wait for a commit. A script reproduces this; we take it to be the 7 | Each step of a lookup has a timeout of its own |

The same run with the busy loops then gave only `OVERLOADED`. Reads still took seconds, as the holders really had no CPU.
Never asking an unsuspected holder again was our first version, and the deep levels' random test failed on it at once: a query
can be lost without its link being suspected. A holder that answers nothing is therefore still asked again.

## The brake: from a curve to a measured drain rate

The first brake made the rate a function of the debt alone, `limit / 16 s * (1 - p) / p` for the share `p` of the upper half. It
needs no estimate, but has two faults, both of which follow from that formula:

- It nears the drain rate with a time constant of `8 p²` seconds, behind the merge node's gear, which had one of about 16 s. An open
  loop is refused 4 s after it is first slowed, so refusals began with the rate still 32 to 40% too high.
- It does not scale. At the default limit of 8 GiB and a drain of 20 MB/s, one hand-off of 250 MB moves the rate by 34 MB/s. That
  is stop and go, and the scenario, with its 256 MiB, could not show it. We found it by working out the slope.

| Option | |
|---|---|
| A steeper curve, and a stiffer gear | Only reasoned. Faster, but it passes each hand-off and each finished merge on as a step |
| Merge nodes tell owners their rate | Only reasoned. A new message, and it misses every other reason for slow hand-offs |
| Measure the drain from the trimming of the logs, over the last third of them, and lean on the debt only slightly | Built (`drain_meter.h`). It has no time scale of its own |
| Engage the merge node's gear at a strain of 0.5, near where it settles, and hold it while hand-offs wait | Built with it. It absorbs at full speed, and has no long tail |

Short runs with the merge node capped at 16 MiB/s, one each, a surge of 110 to 150 s:

| | Before | After |
|---|---|---|
| Seconds against the mean, from 2 s after the first refusal | -25% to +40% | -5% to +6% |
| Two merge nodes against one | 1.62 | 1.76 |
| Peak debt of a write node | 226 MiB | 193 MiB |

The price is that writers are slowed from 70% of the limit, where the old curve let a large limit fill to 95% first. A slow merge
node is also relieved later, after 55 s in place of 16, because it holds nothing back until its gear engages. No writer was slowed
in either run.

A model of one write node (`admission_test.cc`) then checked limits from 64 MiB to 8 GiB. It caught a floor on the rate, meant
for when nothing drains, that at 8 GiB was twice the drain rate. By reasoning we also found that a log which arrives in a
failover looked like a huge growth for few writes, and so like a slow drain; such jumps are ignored.

When refusals began, a second's worth of waiting writes was refused in one turn, and reads had a p99 of 70 to 100 ms in that
second. The wait now shrinks over a quarter of a second.

## Merge nodes that are short of CPU

A cap in bytes shows that the work divides, but bypasses the thread pool and the real cost of merges. One core merges for about 3
million of the surge's writes a second, far more than ten cores can offer. So each merge node's merge threads now share a core with
busy loops. With 8 loops it kept up with 170,000 writes/s, with 21 it drained 159,000, and with 50 it drained 58,900, within -12% to
+9% each second; two such nodes drained 2.07 times that. We had expected a core to be seven times slower. The node's other threads
run elsewhere, or reads would wait behind the loops.

Two ten-minute runs with 43 loops both had -20% to +16%, and 2.07 and 2.10 for two nodes. That is within the goal with nothing to
spare. It is not stop and go: the rate drifts between 52,000 and 74,000 over one to two minutes, and the debt is high when it is low,
so the drain itself varies. The same figures twice point at the merges and not at noise. Our guess, untested, is that all shards were
loaded together and so reach their tier merges together.

In the first of them three merge nodes, which drain 1.2 times the offered rate at a high debt, stopped the refusals but left the debt
at 341 MiB against 134 calm. We had taken the drain rate for a constant. Earlier trials show that it is not: five times the CPU of
one such node only just carried the load at a normal debt. The scenario now ends with six.

## The log on disk

A write node's log peaked at 5 times its debt limit. Its own shards' records are up to one limit, and as a standby it has about as
much again. Shards are handed over in turn, so about half of each segment is dead. That explains 4 to 5. But the only rule that
bounded it emptied segments under an eighth live, so the true bound was 16 limits.

| Option | |
|---|---|
| Keep the log within 1.5 times its live records | Only reasoned. It would copy records all through an ordinary overload |
| Always empty segments under a third live | Only reasoned. At low rates padding alone puts them there, so it would cost disk writes for a log that is small anyway |
| Do that only once the log is larger than the debt limit | Built. The bound is three times the live records, so 6 limits |

## Left as it is

- A new merge node takes every waiting hand-off before it has the old files, so it starts out strained. With the byte cap the rate
  jumped to double, sagged to 1.2 times for 20 s, and then settled. With merge nodes short of CPU there was hardly a sag.
- Refusals begin only when a write has waited for `request_timeout`. Where queues turn over faster, clients just wait. A bulk
  loader looks the same as an overload, and waiting is what it wants.
- With very few shards on a write node, one hand-off is a large part of its debt, and the brake will let go and take hold by turns.
