# When a shard may change

Area: control. Kind: decision. State: current.

The turns are now a part of [one budget](one-plan.md) for all changes.

## The problem

Two measurements, at 240,000 to 375,000 writes/s on three write nodes, showed the controller hurting shards that no fault had
touched.

- A dead owner's shards all went to its one standby. That node then carried twice its load and the replay, and 100 ms later the
  balancer began to move its other shards away. Those paused for 320 to 950 ms.
- A backup that came or went changed all 64 shards at once, and about 750 MiB of log was fetched at once. Write p99 was 8 times
  calm for 3 s ([catch-up](catch-up.md)).

## Standbys

| Standbys of an owner | A survivor's load | Peers that it adds | |
|---|---|---|---|
| One | 2 times | | Holding the balancer back would only make that overload last |
| Two, a third of the ring ahead and behind | 1.5 times | None: they are the two that it already backed or was backed by | Chosen |
| Three or four | 1.33 or 1.25 times | Two | Only reasoned. Each is one more frame for each flush, and one more set of machines whose loss stops a shard |

With three write nodes a failover is now even by itself: at most one move follows, where there were eleven. With more, and at
70% of peak, the two standbys are at 105% until they are relieved. That is why balance waits for their replay for 5 s at most.

## Pace

| Option | |
|---|---|
| Rest between fetches | Built earlier, and no gain ([catch-up](catch-up.md)) |
| A few changes in flight for each node | Only reasoned. The end of a replay or a backfill is known only with the next report, so a round takes 0.5 to 1 s, and a node's share of 1,024 shards would take minutes |
| A fixed gap | Slows an idle cluster, and every test, for nothing |
| A turn as long as the shard's log takes at 64 MiB/s, with a limit for the whole share | Chosen. It needs no feedback, and the 10 s for a new node hold by construction |

The rate of 64 MiB/s is a judgement: it is the floor to which copies of files back off. It was not tuned.

A shard with a dead member still commits, so it waits for its turn too. The price is that a second death within 2 s, and not
within 50 ms, stops it until one of the two returns or it is salvaged.

With stand-in nodes and 12 MiB of log a shard, a replacement backup gets its 64 shards at no more than 6 in any 100 ms, within
4.5 s. [Failover](details/failover.md) has the pauses on real processes.

## What went wrong

- Balance demanded copied files for every move. So no owner could move while a backup caught up, or while a dead backup stayed
  listed, which can be for ever. Owners and standbys now need only the log.
- At first a new member took a turn too. When the only backup died, each write node was both a giver and a taker, and the votes
  were not back in the 2 s allowed. Only owners take turns now.
- A write node that joined together with a replacement backup took 9.3 s for its share. The shards that waited for the backup
  counted as still recovering from the old one's death. That ends now once their log is copied, and it takes under 8 s.
- The balancer ran again only when some shard's readiness changed. A turn that ended during a long replay changed none, and the
  moves stopped. It now also runs again whenever the brake has held a move.
