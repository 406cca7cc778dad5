# Taking duties from a node that is alive

Area: control. Kind: decision. State: replaced in part by relief.md.

The rule for slow nodes that this entry describes has since been [replaced](relief.md).

## The problem

On 0.1.0 a merge node with a hung, read-only or full disk kept its shards, and writes stopped while status said `Healthy`. A write
machine with half its CPU stolen kept an equal share. With 80 ms added to one write node's round trips, p99 went from 11 to 248 ms
and stayed there. The controller had three rules of its own for such things: for full disks, for lagging members and for mergers that
refuse hand-offs. Each had its own timers, and none covered these cases.

All figures here are single runs on a machine that compilers kept at a load average of 30 to 80. `docs/sick-nodes.md` has the tables.

## What to measure

| Option | Outcome |
|---|---|
| The latency of real work, such as commits | Not built. It mixes the node with its load and with its two partners, and a relieved node has no work by which to show that it is well |
| The loop thread's CPU time against wall time | Not built. It tells stolen time from load exactly, but only where the guest kernel accounts for steal, and it misses a slower CPU |
| Probes of a fixed size: timer lateness, round trips, a small sync | Chosen. They need nothing new from `Runtime`, so the simulator runs them, and an idle node gives the same three figures |

Lateness does include the node's own load. So the allowance grows with the fourth power of its load against its peers', and the sixth
for the loop. A flat excuse above 1.25 times the load was the first idea, but it would excuse 80 ms of delay for ever.

## What each step changed

| Step | Before | After |
|---|---|---|
| Comparing with the role's median, above floors of 5, 10 and 50 ms | 80 ms of delay: p99 248 ms for good | 13 ms from the seventh second |
| The node must stand out for 1.2 s | When all nodes of a simulated cluster turned slow together, the first to report lost its share | None does. The node's own window shrank from six readings to five to pay for it |
| Leeway for a replay lasts only as long as the replay did | A node that took over shards, and replayed them in milliseconds, hid its own stutter until 9 s | It is relieved in time in `Ward.ThreeNodes...` |
| The loop's floor from 5 ms to 1.5 ms, and twice the samples | Running 10 ms in every 20 went unnoticed, with p99 at 19 ms against 9 | Named after 4.3 s |
| Padded pings before a slow link gets shards back | At 30 Mbit/s p99 was back after 4 s, then 258 ms and 1,835 ms as the first shards returned with their logs | No second over 42 ms in the 14 s after its relief |

The floor of 5 ms was a guess made for fear of noise. Measured over 90 s at a load average of 80, a write node's lasting lateness had a median of
0.24 ms and a maximum of 1.9 ms, and never stood four times above its peers'. Round trips stood out in 4 of 172 samples, up to 4 ms, and
syncs in 1, at 44 ms. So those two floors stayed. With the new floor, 200 s with a surge moved nothing. Lowering the loop's floor made a node with twice the load look sick, which is why its exponent is six.

## Giving back

A fixed probation flaps, because a node that is short of CPU or bandwidth is prompt once it is relieved. The ration works like TCP's slow start:
it climbs freely up to the step at which the node failed, and waits there, four times as long after each relapse. In `Examination.ANodeThatIsSlowOnly...`
such a node is cut at most five times in 15 minutes. We expected that to be enough for links too. It was not: an eighth of a share is 4% of all requests,
which is more than p99 forgives, and each shard arrives with its whole log.

The same class, with slower steps, rations files. It replaced the rule for lagging members, with its placement function, and the rule for refusing mergers.

## A link too full for the node's own reports

The test of a thin link (200 KiB/s, under 1 MB/s of writes) ran on one seed. When it failed, we dropped its bound of 6 s, in the belief that the
reports were only late. That was wrong. In 11 of 30 seeds the node was neither named nor relieved in 40 s, a quarter of all writes got no answer,
and status listed no trouble. Its check-ins timed out behind a queue of 5 s and never arrived. Trickling bytes kept its neighbours from suspecting it,
so it was silent and not down, and silent nodes were not examined.

| Option | Outcome |
|---|---|
| Take a stale report, among fresh ones, for a slow link | Not built. A node that has lost only the leader looks just the same, and must keep its duties |
| Examine a silent node that owners list as trailing | Not built. In two traces that began 4 to 5 s after the fault, and it covers only voters |
| Every node reports whose pings were late | Not built. It adds to every report, for what is rare |
| The leader has the last two nodes that vouched for a silent node ping it | Chosen. It costs nothing while all report, and at most 160 calls a second. The witnesses keep the time, so a slow or new leader convicts nobody |

| Step, in the simulator | Named after | Relieved after |
|---|---|---|
| Before, 30 seeds | Never, in 11 | Never, in 11 |
| Witnesses, 32 seeds | 3.3 to 5.0 s; 8.8 s in one that was found down first | Up to 11.5 s |
| And the log is fetched from a slow link last, 60 seeds | 3.4 to 5.0 s | 1.0 to 5.6 s |

The second fault had been hidden by the first. A new epoch asked the old owner first for the tail of the log, and a call does not time out while bytes
trickle in, so the shard waited 6 s for records that a prompt member had too. A second of what remains is the wait for the old owner's seal.

Once relieved, the node has no neighbours, and in over half the seeds it counts as down for some seconds while its queue drains. Status used to drop the cause
then, and now keeps it. The test has its bound back, and runs on eight seeds.

## A full cluster

Letting `DEL` through the write gate is not enough. Writes went on until the debt limit, so the deletions stood in the log behind debt that no holder had room
for, and nothing could merge. Now holders count as full while a fifth of the disk is left (less on large disks), and write nodes refuse growth as soon as the map shows no room for files.
The merge policy needed no change. A reserve of a whole debt limit was rejected, as an empty cluster on a laptop with 8 GB free would refuse every write.

Writes are refused only when no merge node, or no second machine, has room. Refusing as soon as a shard's own merger is full would be safer for its reserve, but would stop
writes for as long as a copy takes.

## Status

`healthy` keeps its meaning, which scripts rely on, and `degraded` is new. `cluster_state` stays `ok` on a full cluster, since some clients refuse to connect otherwise and could not delete.
Controllers learn of each other from the nodes' `--control`, so nothing is stored and nothing must be forgotten by hand.

With symptoms that faded in 6 s the bottleneck line took six forms in 90 s on the noisy disk. Latency symptoms now take up to 20 s to fade. It then took six forms in 200 s,
with one of them three quarters of the time: better, but the line still follows a p99 that hovers around 25 ms.

## Known limits

- A new leader starts with blank records, so a node that is slow only under load relapses once.
- A write node whose disk hangs goes on serving for a while, and its shards pause for about a second when they move.
- A node whose link is flooded and that has fewer than two neighbours is judged only by its own reports.
- A flooded node that is found down before it is named is relieved at once, but named only when its reports get through.
- A node that is found down before it is named comes back with a clean record. On real machines a link capped to 10 Mbit/s, under a load of 25, flapped so for 18 s. That was before the witnesses, which do not address it.
- A disk that fails one write in five passes the probe.
- A controller syncs on its loop once in its life, when it first remembers its cluster. A version on a worker (since [built](bugs/R44-a-controller-synced-on-its-loop.md)) passed 300 seeds, but broke
  `Scale.ANewLeaderFinishesTheFirstLayout` and `Decision.AChainOfThemNeedsNoLookupAndNoCommitBetween`, probably by shifting the start's timing. That was not traced.

## An orderly stop passed for a slow link

A node that stops in order is in no placement by then, so no neighbour accuses it. It was silent while the last word of it was still good, two witnesses pinged it in vain, and
that is the sign of a flooded link. Status blamed the link of a node that the operator had just stopped. Its last report says that it is leaving, so the examiner now leaves it alone.
