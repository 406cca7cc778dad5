# One slow tick for what nobody waits for

Area: speed. Kind: decision. State: current.

**Result.** Chores, late frames, their syncs and acknowledgements, and the watermarks now share a tick of 100 ms on the wall
clock, and a cancelled timer wakes nobody. On the rig an owner sends a third less and wakes 30% less often. A backup wakes
less than half as often, and syncs a quarter as often. No latency changed. **The price:** from 16 nodes on, the third copy
of a write is on disk up to 150 ms after its commit, and not 21.

## The problem

In [the fleet's run 4](fleet-of-0.6.0.md), 48 backups took 18 cores where their writes explain 3, and an owner had a third
of a core of cost that did not follow its load. On those virtual machines a wake-up costs about 100 µs, since everything
is cold after it. So we counted wake-ups and receives as well as sends.

The rig runs 24 owners with [one standby](one-standby.md) each, 24 backups, 11 merge nodes and three gateways on one
machine, in slowed time, with 2 ms each way and 256 shards. Each owner takes 5,000 writes a second of the rollout mix.
[A patch](patches/slow-tick-by-knob.patch) switches each change off under load, and names the timer behind each wake-up.
A figure is one turn of one second, for one node. Repeated turns differ by up to 3% in sends, and by more when a hand-off
falls into one. We left out two such turns.

## Every timer

These are wake-ups a second that a timer alone caused, under the stream.

| Timer | Owner | Backup | Merge node | Now |
|---|---|---|---|---|
| About twenty tickers of 50 ms to 2 s: links, logs, shards, holders, disk room, clocks, leases | 113 | 112 | 80 | 15 to 19, all at the tick |
| Sweeps of the folders | 15 | 28 | 15 | At the tick |
| Rounds and saves of watermarks | 11 | 12 | 2 | At the tick |
| Late frames, and the late sync | With the flush | 68 | | At the tick |
| The look whether the log has gone quiet | 30 | 31 | | None: each sync moves the timer |
| The end of a gathering that is already over | 114 | | | Cancelled |
| The hedge of a read that has been answered | 116 | 23 | | Cancelled |
| The deadline of a finished search of the top | Up to 3 | Up to 13 | | Cancelled |
| The looks for an overdue commit | 206 | | | See [the tail](tail-of-pipelines.md) |
| The beat of unhurried reads | 39 | 37 | | Kept, since a client waits |
| Samples of the loop's lateness | 36 | 39 | 38 | Kept: they must fall at random times |

**Our guess was that loops over shards and peers would show.** None did, in the profiles of real machines. A tick visits
at most 128 shards. What costs is that each timer had a phase of its own.

## The rules

1. **A ticker whose interval is a multiple of 50 ms runs at such multiples of the wall clock.** So a process wakes once for
   all its chores, and the heartbeats of all peers arrive together. Their rate, and so the time to suspect a node, is as
   before. The probes of a node's own health stay off the tick, where they would always meet everybody's chores.
2. **From 16 nodes on, late frames wait for the tick.** They are synced half a tick later, and acknowledged at the next.
   The end mark of such a sync waits for two quiet ticks. A queue of 64 KiB leaves at the old beat of 16 ms.
3. **Watermarks that keep changing go at the tick, and so do their replies.** They take the place of the heartbeat. A new
   field says that the reply can wait, so a node of an earlier release is answered, and answers, as before.
4. **An owner's own flush waits up to one round trip for the flush that it stores as a standby.** Its commit waits that
   long for its partner anyway.
5. **The loop drops a timer whose `Lifetime` has ended,** and moves its alarm.

## What each gains by itself

At a beat of 8 ms. Each row has only that rule on.

| | Owner: sends; wake-ups; syncs | Backup: sends; receives; wake-ups; syncs | Pipelined write, p50; p99 in ms |
|---|---|---|---|
| None | 1,265; 1,792; 255 | 349; 560; 917; 54 | 21.8; 26.4 |
| 1, tickers | 1,250; 1,622; 255 | 352; 561; 760; 51 | 21.5; 26.1 |
| 2, late frames | 1,061; 1,751; 255 | 333; 374; 664; 17 | 21.8; 26.4 |
| 4, one sync | 1,320; 1,770; 131 | 345; 561; 936; 55 | 21.8; 26.4 |
| 1 to 4, two turns | 984; 1,502; 131 and 1,004; 1,505; 135 | 286; 281; 412; 17 and 285; 286; 423; 16 | 21.0; 25.3 and 22.0; 29.2 |

At 16 ms, after [flushes had left the wall clock's grid](flush-when-the-round-is-in.md):

| | Owner | Backup | Pipelined write |
|---|---|---|---|
| None, two turns | 929; 1,492; 132 and 935; 1,505; 132 | 442; 587; 934; 65 and 440; 585; 969; 67 | 25.6; 34.3 and 25.3; 33.8 |
| 3, watermarks | 902; 1,485; 132 | 433; 570; 920; 67 | 25.1; 33.3 |
| 5, cancelled timers | 914; 1,332; 132 | 445; 590; 889; 66 | 25.6; 34.3 |
| All, the best and worst of four turns | 611; 1,046; 113 and 626; 1,082; 123 | 304; 290; 401; 16 and 315; 304; 401; 17 | 24.6; 32.5 and 26.6; 36.4 |

- **Rule 3 gains little alone,** since a heartbeat goes where no mark does. With rule 1 it makes the two one packet: an
  owner's sends to its backups fell from 232 under rule 2 to 140.
- **Rule 4 halved the syncs, and now saves only a tenth.** Owners whose lookups come back at different times no longer
  flush together. With 64 flushes a second there are still fewer than two syncs for each.
- Idle, a node sends as much as before, 165 to 225 a second, and its wake-ups fell from about 360 to between 223 and 261.
  At 300 writes a second an owner's sends fell from 1,115 to about 820, and a backup's wake-ups from 814 to 290.

One sync costs the log's thread three sleeps, and five other system calls beside its write and sync: it checks that both
files are still its own, and writes the end mark. One more was a repeat, and is gone. The loop pays one post and one
wake-up for the sync, a send for the frame, and a wake-up and a receive for the acknowledgement.

## What it costs

- **The third copy trails.** No promise rests on it, but an image of a running backup lacks up to 150 ms of writes. So a copy
  of a running cluster whose write nodes are imaged last can lack writes from just before the first image.
- **Not the archive or backups' reads.** The record that begins a second is announced at once, and the answer to a backup's
  question takes the waiting records along. Backups' reads took 24.6 ms against 24.8.
- **Not the hedge.** A spare member that is called has at most 64 KiB and one beat to catch up. In the fleet's surge, 16 ms
  were 46 KiB on a link. A plain tick would have left it 256 KiB, and made five such frames arrive at once.
- A cluster of under 16 nodes keeps its 16 ms, since it has few links to save on. We chose by the width and not by the round
  trip, because a packet within a zone costs a virtual machine as much.

## What we tried and dropped

| | Result |
|---|---|
| [A quiet shard's position waits for the tick too](patches/late-positions.patch) | 813 sends against 831 at 300 writes a second, which is noise |
| An owner's flush always waits its round trip, and not only if a frame is foreseen (knob 5 of the patch) | 99 and 102 syncs against 113 to 123. But a slow sync of its own is then no longer hidden behind the partner's |
| Replies to marks are paced by their own credit | A caller at exactly the pace never uses it up, so the replies never reached the tick |
| Two calls with marks may always be under way | On a flooded link the extra message put off the suspicion by 0.4 to 0.7 s, and `LoadedLink` failed under 7 seeds of 8. Now only at ticks |
| A ticker's first run goes to the nearest tick | A new leader acted up to 50 ms later, and `Leadership` failed under 3 seeds of 100. Now it is never put off |

## Tests

`Chores`, `SlowTick`, `Beat.SoDoesOneWhoseLinksAreLong` and `Loop.DoesNotWakeForCancelledTimers` hold the rules. The
simulator's chaos makes small clusters wide at times. We also ran all tests of whole clusters once with every cluster wide.
`StaggeredImages` then failed under 5 seeds of 24, by the first cost above. Two tests failed that give a backup 20 or 50 ms
to get a write, and one on a disk's room, which we did not trace.

Each rule's test was seen to fail with its knob off. On the rig, with every other node on the earlier program, no answer
was wrong, and a kill paused writes for 123 ms.

**The checker of commits was too strict.** `Creation` cuts all power and wipes etcd while the first epochs open. A shard
may then begin anew without its first active record, since no disk says yet that it has begun. It can't have a write, whose
sync would take that note along. The code before these changes failed so under 18 of 25 shifts of the seed.

## What is left

On real machines a backup still sent 630 messages a second, and a merge node 770. By their counts of reads, about a third of
a backup's are questions for single reads, and most of a merge node's are answers to lookups.

**Heartbeats between holders** are 143 of an idle merge node's 226 sends, and 66 of a backup's 180. They follow the width.
Fewer would find a broken link between two holders later. Placing each merge node with few backups would not.
