# Filling a new backup under load

Area: storage. Kind: decision. State: current.

**Problem.** An empty backup must copy its share with at least 70% of the spare bandwidth, while live writes keep 95% of
their rate and a p99 within 1.5 times calm. `benchmarks/scenarios.py --scenarios catch-up` measured it for the first time,
at 300,000 writes/s, on a machine that other work shared.

## The copy sat near its floor

The first run, with every node on one busy disk, copied 4.3 GB at 119 MB/s: 43% of the spare bandwidth. The copy backs off
when the backup's log syncs are slower than when calm. But a new backup copies from its first moment, so "calm" was its first
sample, from an average that starts at zero. It then crept up with a time constant of 100 s. We found that by reading, and
the noise of that run may have been the larger cause.

| Option | |
|---|---|
| Start every node at the floor, and learn there | Tried. Merge nodes have no log, so they only lost 5 s, and three tests of copy times failed |
| Drop to the floor at the first sample, and count any latency at the floor as calm | Built. Slowness that the copy does not cause no longer holds it down |
| Back off on the owners' commit latency | Only reasoned. It is what users feel, but owner and standby commit without the backup, and the signal would have to travel |

With that, and the disk left to the backup, 20.2 GB took 50 s: 70% of the spare bandwidth. The two runs differ in more than the
change, so they do not measure its gain.

## The p99 is missed in the first seconds

In that run the p99 over the whole copy was 77.8 ms, against 9.3 ms. Nearly all of it came from the first three seconds;
most later seconds were at 10 to 15 ms. In those three, every shard changes epoch, and the new backup fetches the log that
is not yet handed over, about 750 MiB, twice: to store it and to replay it. Write nodes with one core each serve that, and
nothing paces it. That is our reading of the timeline and the code; we took no profile.

## Resting between fetches of old log

Removing a write node also changes every shard's epoch, and shows the same spike. So we made replay rest twice, and backfill
four times, as long as each fetch took ([patch](patches/resting-fetches.patch)), and ran `resize` once each way, in memory, at
100,000 writes/s.

| | Without | With |
|---|---|---|
| Longest pause while nothing moves | 86 ms | 84 ms |
| Longest pause on removing a write node | 266 ms | 188 ms |
| Longest pause on removing a backup | 39 ms | 98 ms |
| Time to remove a write node, and a backup | 2.6 s, 4.2 s | 5.6 s, 7.8 s |

That is no gain that we can tell from noise, for twice the time with fewer copies, so it was dropped. The spike lasts one
second either way, which points at 64 epoch changes at once.

Changes of epoch are now spread over time, and replay and backfill go in slices behind live writes ([failover](details/failover.md)). Together with the
change below, the first second has a p99 of about 22 ms and the next 13, against 8.6 calm.

## Whole, and not answering

In both runs with every node on the one busy disk, the backup answered for none of about 30 whole shards halfway through.
With the write nodes' data in memory it answered for all of them, also in both runs. We first filed this under "two backups",
but the number of backups has nothing to do with it.

A backup must have applied a shard's log before it answers. It replayed the old log of all 64 shards at once, three fetches at a
time, and the source reads each record with a call of its own, from a file that is not cached. Each shard makes some hundreds of records
a second. Meanwhile it can keep only 32 MiB of fresh records for shards that are behind, so those too had to be fetched later.
On a busy disk no shard ever caught up. That is from the code and from the contrast between disk and memory; we took no profile.

| Option | |
|---|---|
| Replay whole shards first | Only reasoned. Each shard would still wait seconds for its replay, and all of the log would still be read |
| Have the owner hand everything over when a backup joins | Only reasoned. It is a burst of 64 hand-offs, at the worst moment |
| Start the top at the new epoch, and wait for hand-offs to cover the gap | Only reasoned. The first shards, and all of a small or idle cluster, would wait up to 30 s |
| The same, but replay a shard whose files are whole before the gap is covered | Built. A long copy replays only its first few shards |

With every node on one disk again (6.2 GB, 495 MB/s), it answered for 6, 34 and 50 shards when status counted 10, 33 and 48 as whole.
It never trailed status by more than 0.7 s. That run also had the slicing of replays, so it does not show which change did more; a
simulated test shows that nothing is replayed. Write p99 was 94 ms against 68 calm there, as that disk was already slow for the
live load, and the copy had 67% of the spare bandwidth.

## The cap, and the time left

With the disk at 1,370 MB/s, 10 GB took 14 s: 56% of the spare bandwidth. After its ramp the copy sat at the default cap of
1 GiB/s, and the write p99 was 0.99 times calm. So the cap is now 2 GiB/s, with the same floor.

The time left came from the rate of the last half second, and once said 12 s with 34 to go. It now comes from a mean over the last
quarter of the copy so far. A fixed window would be too long for a copy of seconds, or too short for one of a day.

With 20 GB it said 8 s with 10 to go in one run, and 8 s with 13 to go in the other, whose last 2 GB went at under half the rate. We
did not find out why. No mean of the past foresees that.

## Traps in measuring

- One `dd` is a poor measure of this disk. It wrote 311 MB/s a minute before the copy ran at 908, and 1,370 MB/s half an hour earlier.
- Deleting the old backup's 4 GB took 5 s on a disk mounted with `discard`. Meanwhile merge nodes stood in, as they should when
  the only backup is gone, and copied everything. The script now renames the folder and deletes it in the background.
- The same happens when the only backup takes over 1.5 s to restart: merge nodes copied 20 GB in 15 s, and the backup's own
  copy slowed meanwhile. Merge nodes need room for that second copy.
- In the first two seconds the new backup has not been given all of its shards, so "64 less the shards left" is not the number of
  whole ones. That made answers seem to trail by 4.5 s.
