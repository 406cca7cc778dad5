# Taking duties from a node that is alive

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
- The verdict rests on the node's own reports. Behind a queue of 4 s on its link, it is named after 7.5 s. Its peers' pings would tell sooner, and are not reported.
- A disk that fails one write in five passes the probe.
