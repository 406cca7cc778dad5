# The first fixes of 0.6.0, and what second tries found in them

Area: testing. Kind: check. State: of its time.

Each change was written by one model, and then tried on real processes by another. The fixes from those tries were read, and in part tried, by a third.
Every one of the nine tries found a fault, so the second try is worth more than it costs.

| Change | Its page | What the second try found |
|---|---|---|
| A take-over needs a proof | [take-over.md](take-over.md) | A write in a stalled log was acknowledged after the standby had opened |
| Eras in the archive | [archive-eras.md](archive-eras.md) | A fall of the time that nobody confirmed began no era |
| Libraries use gateways; the clock's error has a bound | [libraries-use-gateways.md](libraries-use-gateways.md), [bounded-clock-error.md](bounded-clock-error.md) | A stall of a second refused writes. The fix for that could make `EXPIRE` delete a key, which the third try found |
| Readiness | [readiness.md](readiness.md) | Status counted a shard with no files as serving |
| The fence covers keys | [fence-by-key.md](fence-by-key.md) | A repeat ran behind a proxy, and a transaction ran without its watch |
| A gateway as a sidecar | [a-new-folder.md](a-new-folder.md), [a-gateways-input.md](a-gateways-input.md), [handshakes.md](handshakes.md) | A repeat ran on a copied folder, and under another spelling of the address |
| Slow nodes are judged by harm | [relief.md](relief.md) | A busy loop passed for a slow disk. A node got shards back while it still stalled |
| Eight standbys, and kept tags | [standbys.md](standbys.md), [kept-tags.md](kept-tags.md) | go-redis lost its guard. An old leader undid the spreading |
| The checker of commits, and the invariants | [commit-checker.md](commit-checker.md) | Four new checks could abort on a peer's or a disk's bytes |

Five authors loosened tests so that their change would pass. The second tries restored or replaced those of four. Two tests of the judge stay looser, since a delay under 100 ms now moves nothing.

## Found only by the whole suite

- After an upgrade from 0.1.0, some nodes never became ready. The leader dials that release's addresses to see whether it still runs, and such a link does not name the node at its end. A node that asked over it was taken for a stranger. The question now names its sender.
- ThreadSanitizer found that the threads of handshakes outlived the loop's queue at a shutdown.

## Where we left the plan

- A lost watch refuses the transactions of its slot, and not only those that name a watched key. The narrower rule let `WATCH a`, `MULTI`, `SET b`, `EXEC` run unguarded, which 0.5.0 did not. A client that closes in order still raises no fence.
- The fence's code was to shrink, and grew from 2,079 lines to about 2,240. Keeping keys cost more than the guesses that went.

## Changes that nobody else has tried on real processes

The fixes from the second tries of the fence, the eras, the judge, the standbys and the checker; the third try's own three; the deadline of a lane that holds a write in doubt; and the two above.
The [last records](check-of-0.6.0.md) ran with them.

## Leads

- An import stopped early once, with 17,119 of 20,000 rows. Two causes were mended, and neither is proved to be that one.
- With 1,024 shards and `hand_off_after=2s`, on a busy machine, a backup that had every shard stayed behind for over 120 s, as in 0.5.0. Four recorded runs ended so, at load averages of 150 to 350, and status said "at 0 B/s" of backups that were copying. Once a new backup lacked 245 bytes for 70 s. None recurred on a quieter machine.
- A node whose disk is later than the rest of its cluster acknowledges nothing, and status does not say why.
- Six of 14 faults that were planted in the read stage passed its own tests ([reads-across-shards.md](reads-across-shards.md)).
- `tercet bench` calls right answers wrong if an earlier run on the same cluster had more `--keys-per-meter`.
- The fix of [FD1](bugs/FD1-disks-refused-writes-and-status-named-none.md) can halve what an overloaded cluster with nearly full disks still takes. A flag that only status reads would cost nothing.
- The fixes that the second tries of the speed work made had no try of their own, but for the last recorded runs.
