# A far round's lookups leave together

Area: speed. Kind: decision. State: current.

**Result.** An owner sends 46% fewer batches of keys if its gateways' rounds arrive together, and 9 to 26% fewer if they are
scattered. The holders gain as much in wake-ups, and the owner none. A pipelined write pays 0.5 ms, or up to 2 at the long beat.

## The problem

On real machines an owner sent 664 batches of keys a second for 327 lookups and 446 reads, and 926 in the surge. Each costs
a packet both ways, a wake-up at each end, and two more at the holder if it needs the disk. A batch held only the keys of
one turn of the loop, and the unhurried reads made their own at the flush.

## The rule

- The lookups of writes that keep a far beat search memory at once. What needs a holder waits for an eighth of the beat from
  the first, or until 64 have come, or until any other key leaves.
- The unhurried reads begin at that moment, up to the first scan, since reads keep their order. Their keys go along.
- Their question still leaves with the flush. A read may always be confirmed later than it is made.

Other lookups and reads wait for nothing.

The wait has since become [the round's lull](flush-when-the-round-is-in.md#the-rules).

## What it gains by itself

The setting is that of [the rule for streams](streams-by-rate.md#what-it-gains-by-itself), with 12 owners at 12,000 writes a second, and
with the flush that waits for its round. "Scattered" spreads the gateways' clocks over 6 ms. The cores were 80 to 99% busy.

| Rounds | Rule | Batches | Wake-ups: owner; merge node | Flushes | Write p50; p99 |
|---|---|---|---|---|---|
| 8 ms, together | Each turn's | 280 | 2,284; 1,419 | 132 | 20.7; 30.7 |
| | **Gathered for 1 ms** | 152 | 2,320; 973 | 143 | 21.2; 29.2 |
| 8 ms, scattered | Each turn's | 254 | 3,137; 1,328 | 165 | 20.2; 28.2 |
| | **Gathered for 1 ms** | 187 | 3,230; 1,118 | 166 | 20.7; 29.4 |
| | The same, with reads at the flush | 175 | 3,251; 1,070 | 168 | 20.5; 28.7 |
| 16 ms, scattered | Each turn's, during a hand-off | 216 | 2,126; 1,448 | 67 | 26.6; 36.9 |
| | **Gathered for 2 ms** | 197 | 1,988; 1,119 | 74 | 28.9; 41.0 |
| | For 4 ms | 124 | 1,998; 864 | 80 | 30.2; 44.5 |

Taking the reads along gains nothing when rounds are scattered. When they are together it is most of the gain: an earlier
run had 269 batches without it and 226 or 161 with it. That run was starved, and had 162 to 246 with no gathering at all, since
a late loop gathers by itself. A longer wait sends fewer batches, but more writes miss their flush.

The hand-overs to workers were not counted, since this setting has its files in memory. A holder makes at most one for each batch
and step of the search. A real merge node made 35 a second, and 184 in the surge.

## Options

| Option | Outcome |
|---|---|
| For each batch, the fewest holders that cover its shards | Not built. We had guessed five or more holders for each owner, but the layout gives it one or two merge nodes. The batches came from time, and not from place |
| Gather until no write has arrived for 0.5 or 1 ms, and for 2 at most | 161 batches with rounds together, and 273 with them spread over 4 ms, where the fixed wait had 169. It also needs more timers |
| One batch under way for each holder | Not built. A lookup could wait a whole round trip, and its pipeline a beat |
| One timer for the hedges of all batches, since each woke the loop long after its answer | No gain showed beside the noise. Taken out once the loop skipped every cancelled timer |
| Answer a late message from the table of recent versions | Not built. That has only bounds, by a few bits of a hash |

## `RANGE` is no longer worth another cut

With eight standbys, 12 `RANGE`s a second had cost each of 96 owners 300 packets. With one, and 12 owners, they cost 41, and
a pipelined write took 21.2 ms with them and without. With every loop stalled for a tenth of the time, it took 31.5 against 30.0, and its
p99 was 103 against 91. So we left the cut alone. With over 64 owners a scan takes a third round, which was not measured.

## Tests

`GatheredLookups` has a test for each part, and the first three were seen to fail without theirs. `GatheredRun` makes all
writes and reads unhurried while owners are deposed and paused.
So did 200 more seeds under all faults, of which 50 had one standby for each owner. None failed, and reads joined lookups 12,000 times.
