# Making a wide cluster's cost follow its load

Area: speed. Kind: decision. State: current.

**Result.** An owner sends under half of the packets that it did, or a quarter where they are dear. On the same 32 machines a write
takes 23 to 38% less CPU at the everyday rate, and 17 to 28% less in the surge. **At the full size every target was missed.**
[The fleet's page](fleet-of-0.7.0.md) has those runs, and what stands in the way. [One machine](one-machine-after-width.md) may be up to
14% behind 0.6.0.

## The problem

On [117 machines](fleet-of-0.6.0.md), 0.6.0 took 86 µs for a write at the everyday rate and 33 in the surge, against 6 on one
machine. Once every link is used in every beat, only 6% of an owner's packets follow its load.

## The steps

Each gain is by itself, on a rig that runs a wide cluster as real processes on one machine, with time slowed twelvefold, 2 ms each
way and syncs of 1 ms. The steps were built side by side, so each page has its own baseline, and the gains don't add up.

| Step | Gain for an owner | Price |
|---|---|---|
| [One standby](one-standby.md) | 47% fewer sends | [Heirs fetch the log](heirs-fetch-the-log.md), and replay for five times as long. Two deaths within one change of epoch stop all of an owner's shards, and not an eighth |
| [Flush when the round is in](flush-when-the-round-is-in.md) | A pipelined write takes 1 to 9 ms less | A fifth more wake-ups |
| [Know a stream by its rate](streams-by-rate.md) | A quarter fewer sends in a thin stream | 9 ms for its writes |
| [Thin readers keep to the rounds](thin-readers.md) | 37% fewer sends | 10 to 20 ms for a pool's reads |
| [Gathered lookups](gathered-lookups.md) | 9 to 46% fewer batches of keys | 0.5 to 2 ms |
| [One slow tick](one-slow-tick.md) | A third fewer sends. A backup wakes under half as often | The third copy trails by up to 150 ms |
| [A beat of 16 ms where packets are dear](beat-by-the-cost-of-packets.md) | Two fifths fewer sends | 6 ms, or 13 in the fleet's surge |
| [Earlier hedges](tail-of-pipelines.md) | A third off the p99 beside stalling disks or holders | None showed |
| [Longer rests](dear-wake-ups.md), not kept | 3% of the CPU | 5 to 8 ms |

## All steps on the rig

This is the rig at its full width: 96 owners, 96 backups, 45 merge nodes and nine gateways, on twelve cores that were 21 to 49% busy.
The program is cdfcf69d, with three turns of a second at each rate, and no wrong answer. The figures of 0.6.0 are the plan's, from an earlier day.

| For an owner with 1,500; 5,000 writes a second | 0.6.0 | Target | Now |
|---|---|---|---|
| Packets a second | 3,290; 4,415 | 1,350; 1,800 | 1,260, 1,258, 1,472; 1,675, 1,669, 1,677 |
| A pipelined write's p50, ms | 24 at 5,000 | 19 | 17.9, 17.4, 18.7; **20.7, 20.5, 20.2** |
| Packets at 5,000, if each costs 50 µs (one turn) | | Under 1,100 | 969, at a p50 of 25.9 |

The packets' target is met in five turns of six. The median misses its target by 1.5 ms at 5,000.

## What we got wrong

- **We took packets for the cost.** The plan's patch halved them and saved a tenth of the CPU. A profile on real machines showed that
  wake-ups count, and that four reads in a hundred writes caused as many as all the writes.
- **The rig's links are all alike.** On real machines a few gateways were near their owners, and undid the long beat for everybody.
- **We expected less load to end the stalls.** Owners now wait for a core 8% of the time and not 28, on quieter machines. The median
  halved. But the slowest 1% still follow whichever machine its hypervisor is starving.
- **We scaled trial 2 by four and expected 50 µs.** The full size took 65. Its owners and backups each cost a third to a half more
  than at a quarter of the width, and its merge nodes twice as much, though each had about the same load.

## Failures that are not explained

- In one run of the tests on real processes, a backup ended 11 s after its start, before any fault, with no line in its log and
  none in the kernel's. It was in `test_copies_are_restored_with_no_operator`, on cdfcf69d. Other programs on that machine were killing
  their own nodes by process id meanwhile, and ids were being reused within minutes. We could not tell a crash from a stray signal.
- On a95467fa, the Unix socket's case of `test_a_load_that_closes_its_sending_side_while_the_gateway_is_behind_stops_no_other_write`
  failed once: all five writes of its bystander were refused. We first guessed that input which waits in the socket makes a hang-up look
  late. [A patch](patches/count-waiting-input.patch) mends that, but five tries to provoke it failed, so it is out. The likelier cause is that
  the case before it sends the same five writes, and that its connection's orderly close was taken for a loss. The test is unchanged.
