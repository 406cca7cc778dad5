# An owner flushes when the gateways' round is in

Area: speed. Kind: decision. State: current.

**Result.** A pipelined write on far links takes 19.7 ms where it took 21, or 15 to 17 against 20.7 in a thin stream, and 25
against 33 at a beat of 16 ms. The packets are the same. **It costs an owner a fifth more wake-ups, and two fifths more syncs,** since owners no longer
all act at one instant. **The goal of 19 ms is missed at 5,000 writes a second,** on a busy machine, and met at 1,500.

## The problem

Under [the far beat](far-links.md), gateways sent a round 1 ms before a multiple of 8 ms on the wall clock, and owners flushed at
that multiple. The link takes 2 ms, so every pipelined write missed its flush, and waited 6.6 ms for the next. At 16 ms it
waited nearly 15, which made the long beat too dear to use.

## The rules

- **The owner clocks itself** (`FarRounds`). A round is in once no far write has arrived for a lull, and its lookups are back. The
  lull is 0.4 ms, or 2 at the long beat. [Gathered lookups](gathered-lookups.md) leave after that same lull, or after two at most.
- **No write waits over three quarters of a beat,** whatever is missing.
- **A late write gets a flush of its own,** within a budget of four flushes in three beats.
- **A link gets one packet for each that it sent** (`LinkReplies`), when that round's writes are all answered. Replies to reads ride
  along. A lone write still brings the flush forward to the short beat, but only its own link gets a packet for that.
- **A gateway sends once for each round.** Its loop yields every 0.8 ms of a round, and each such turn used to send on all links.
- **An owner's own sync waits out its slack** for any frame that it stores as a standby, and no longer only for one that it foresees.

## Options

| Option | Outcome |
|---|---|
| Gateways begin earlier, by a lead that they guess | The plan's trial gained 2 ms in the mix. A few writes still miss, and hold their pipelines for a beat. It needs exact clocks, and those of our virtual machines lay 4 ms apart |
| The owner counts off the links that stream to it | Not built. At 1,500 writes a second a quarter of the links are empty in any round, and a starved gateway would hold up all |
| The owner learns the phase of the arrivals | Not built. The best phase for the mean write is not the best for a pipeline, which waits for its last |
| **A lull, the lookups and a budget** | Chosen |
| The same, without waiting for lookups | 18.7 and 19.7 ms against 20.0 twice, with 166 flushes against 135. In one turn its p99 was 3 ms worse |
| A budget of two flushes a beat | Our first choice. With scattered clocks it was always spent, as the table shows |
| Gateways take their phase from one owner's clock | Not built. It would undo the rows with scattered clocks |

## What it gains by itself

The rig runs 24 owners with one standby each, 24 backups and nine gateways as real processes on four cores, with time slowed
twelve times, 2 ms each way and syncs of 1 ms. [Knobs](patches/flush-by-round-knobs.patch) put the old rules back in the running
program, so both rows have all the other steps. Each figure is one turn of a second, and counts are an owner's for each second.
No answer was wrong. **Other programs kept those cores over 85% busy in most turns,** which scatters the arrivals and so
favours the old rule. Turns that were under 30% busy have a star.

| Writes a second, beat | Rule | Pipelined p50; p99, ms | Lone p50; p90 | Flushes | Sends | Syncs | Loop's wake-ups |
|---|---|---|---|---|---|---|---|
| 5,000, 8 ms | Wall clock | 21.2, 21.0, 21.0; 25 | 12.0; 12.5 | 126 | 1,690 | 133 | 1,670 |
| | **Round** | 21.0, 19.7, 19.5, 20.2, 19.7; 25 to 29 | 10.8 to 12.2; 12.1 to 13.7 | 129 to 158 | 1,730 | 191 | 2,010 |
| | The same, with one gateway 3 ms late | 19.7; 26 | 12.1; 13.3 | 164 | 1,811 | 201 | 2,146 |
| 1,500, 8 ms | Wall clock, before the slow tick | 20.7; 25 | 11.9; 12.3 | 125 | 1,644 | 253 | 1,904 |
| | Round, before the slow tick | 17.2; 24 | 10.4; 11.9 | 128 | 1,633 | 254 | 2,116 |
| | **Round*** | 15.4; 23 | 9.9; 11.0 | 126 | 1,299 | 160 | 1,682 |
| 5,000, 16 ms | Wall clock | 33.3; 42 | 12.1; 14.4 | 63 | 997 | 71 | 1,064 |
| | **Round*** | 24.6; 33 | 10.2; 11.7 | 64 | 990 | 100 | 1,271 |
| | The same, with clocks spread over 16 ms | 29.7; 42 | 11.9; 13.6 | 85 | 1,041 | 147 | 1,683 |

A gateway sends the same 3,150 packets to nodes, and 4,900 to its 32 clients against 4,500. It wakes 2,250 times against 1,300,
because owners with no lookup now answer 4 ms before the others. On real links the replies never came at one instant. Turns of
either loop are within a tenth of its wake-ups.

These are from the first build, with two flushes a beat and before reads joined the rounds. Compare them only in pairs.

| 5,000 writes a second | Wall clock: p50; p99; flushes; wake-ups | Round |
|---|---|---|
| Clocks agree | 21.2; 26; 126; 2,674 | 18.9; 24; 125; 2,823 |
| One gateway stands still for half of the time | 21.5; 67; 125; 2,594 | 19.7; 49; 143; 2,812 |
| Clocks spread over 8 ms | 19.7; 28; 125; 3,075 | 18.9; 26; **236; 3,900** |
| 16 ms, clocks spread over 16 | 30.0; 43; 66; 2,411 | 27.1; 38; **126; 2,822** |
| The same with a tighter budget | | 30.2; 42; 82; 2,470 |

A wake-up costs about 100 µs on real virtual machines, so 1 to 3 ms were not worth those flushes.

## The smaller parts

| Part | By itself |
|---|---|
| A lull of 0.4 ms and not 1, for the flush and the lookups | 20.5 ms to 19.7. With 0.5 and 0.25 ms one turn had 18.4 |
| The sync that waits out its slack | 245 syncs to 208 at 150 flushes, and 225 to 187 at 130. Owners whose flushes lie over 2 ms apart still share none |
| One packet for each round of a link | **None showed.** With nine lone writers an owner sent 1,108 packets to gateways without it and 1,120 with it, of a floor of 1,125. One standby and the wait for lookups had already made nearly every round commit whole. It is kept as the bound when they don't |
| One send for each round of a gateway | Not measured, since no round takes 0.8 ms of slowed time. At 130,000 writes a second a round of 16 ms takes about 3, by its cost for each write |
| Gateways hold a client's replies for 8 ms and not 4 | 4% fewer sends to clients, and 3 ms more at the p99. Not kept |

## Wrong guesses

- **Lone writes first got slower,** with a p90 of 15.6 ms against 12.9. One that came just after a round's flush found the log
  unsynced, and so waited for that flush's commit. A far flush now needs only the one before the last to be synced.
- **The simulator's gateways had no rounds,** so their writes trickled in, and two tests measured that. Its sockets now keep far beats.

## What is left

At 5,000 writes a second nearly every pipeline has a lookup, so its floor is 17 ms. The lull, the round's spread over the
owner's turns and the standby's gathering for its sync take the rest.
