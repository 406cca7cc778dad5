# The independent check of 0.4.0

Area: testing. Kind: check. State: of its time.

A model that had written none of 0.4.0 listed what the promises let a client observe, recorded clients under faults, and checked the record.
The commit was 9415cba, built with `-O1`. Before the check, the same model had tested the gateway's handling of repeats and fixed [A1](bugs/A1-repeats-that-the-gateway-did-not-recognise.md), so it is not independent of that fix.

**Result.** The five promises held in all six runs. One wrong result remains, which the promise on stock libraries now excludes: a library's repeat at a gateway that was itself frozen.

## What was run

The recorder and the checker share no code with Tercet, and are not in this repository. Each cluster had three write nodes, two merge nodes, three backups, three controllers, three etcd members and a gateway, all on one busy machine.
One writer used the gateway and one the nodes, with 2,500 to 5,000 skewed, pipelined requests a second between them: conditional writes, deletions, transactions and shared counters, with values of 40 B to 1 MiB.
Readers used both ways, at owners, after `READONLY` and after `READONLY LOCAL`. At the end every key was read back, from owners and backups and by both ways.

Each key has one writer, so the checker works out every state that it can have had, with both outcomes of each uncertain write. Every reply must fit a state that its times allow.
It objected to each of eight faults that were planted in a sound record, such as a lost write, a torn scan and a read that was 2.5 s stale.

| Run | Faults | Writers' requests that succeeded | Reads | Violations |
|---|---|---|---|---|
| One by one, 116 s | An owner killed, frozen and cut off; a backup frozen and cut off; a merge node frozen; all of etcd killed, and all controllers; the gateway reloaded, killed, frozen and cut off from owners; a reload while an owner was dead and the controllers frozen | 375,425 | 120,809 | 0 |
| Full stops, 188 s | Every process killed at once, with one write node absent for 100 s; then again, with another's disk wiped | 235,388 | 116,058 | 0 |
| Orderly changes, 98 s | A node of each role added and removed, every node, controller and etcd member restarted, and four reloads of the gateway | 378,783 | 113,229 | 0 |
| Overload, 62 s | Both merge nodes frozen for 50 s with a debt limit of 4 MiB; meanwhile a reload and a killed owner | 86,106 | 95,729 | 0 |
| Random, 135 s | 18 faults of 16 kinds, among them two kills at once, one-way cuts, wiped disks, a wiped etcd and a kill during a move | 335,551 | 117,625 | 0 |
| Random, 181 s, with 1,024 shards in place of 64 | 21 faults of the same kinds | 470,285 | 311,981 | 0 |

The gateway carried 46% of those requests and 56% of the reads. The cluster came back to `Healthy` after every fault with no salvage, and `tercet verify` passed at the end of the five runs that called it.

Apart from these, 120 clients with timeouts of 1 to 2 s sent their pipelines again through four freezes of an owner and the controller. Of 289,934 increments, with 936 timeouts, none counted twice, and no first attempt got an error.

## Verdicts

| Promise | What a client can observe | Verdict |
|---|---|---|
| 1. Durable on two machines | Every acknowledged write is there after any kill, full stop or wiped disk | Held. Syncs were not tested, as a kill leaves the page cache |
| 2. Owners are linearizable | Each reply, read and counter fits one order. A transaction is atomic, and a scan of many shards is one snapshot | Held, with 117,755 such scans |
| 3. Backup reads | Only written values. Never stale after `READONLY`; at most 2 s stale and never backward after `READONLY LOCAL`. Through the gateway, never less than it has shown or acknowledged to anyone | Held, also across the gateway's reloads and crashes |
| 4. Merges, failover and resizing change no read | The same checks while these go on, and a walk misses no key | Held, with 447 walks. No walk through the gateway gave a key twice |
| 5. Writes wait or get an error | Every request is answered or loses its connection. A refused write never shows, and an uncertain one shows once or never | Held, with 72,436 times `-OVERLOADED`. The longest wait was 15 s, in a pipeline under overload |
| A gateway never redirects, and hides orderly changes | No `-MOVED` or `-ASK`, and no error or closed connection in the third run | Held. Its slowest write there took 0.08 s |
| No write passes a refused one | Within one connection and slot | Held as it is worded; see below |
| A shard serves within 90 s of a full stop, with a member absent | The last `-CLUSTERDOWN` | Held: 53 s after the start |
| A library's repeat applies no write twice | Counters | Held within its assumptions. **With the gateway frozen for 3 s and a timeout of 2 s, an `INCR` counted twice** |

## Worth knowing

- The checker first objected to 51 writes that succeeded through the gateway behind a refused one. Each followed only refusals of the kind "an earlier command was refused", which [bar nothing themselves](../docs/promises.md#through-a-gateway).
  The checker was then taught that exception. The six runs have 91 such writes, all at outages or overloads that outlasted the deadline, and none behind a first refusal.
- When only the link between the gateway and one owner was cut, the writer's whole connection waited 4 s for the detour. When it was cut off from all three owners, no detour came in the 5 s that the cut lasted.
- After a crash of the gateway, its ten seconds of refusals were by far the largest source of `-UNCERTAIN`: 10,561, against at most 139 for the loss of one owner or link in that run.

## Not covered

Real machines, real power cuts, and full, slow or damaged disks. Wrong clocks, zones, TLS and passwords. The end of the 15-minute lease, salvage, and upgrades from 0.3.0.
More than one gateway, and its memory limit. Stock libraries, as the recorder speaks the protocol itself. Data larger than memory, high rates, and runs of more than about three minutes.
Status and alerts were not judged, but for `Healthy`.
