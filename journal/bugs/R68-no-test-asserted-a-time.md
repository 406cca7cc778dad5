# R68. No test asserted how long a recovery takes

Area: testing. Kind: bug. State: fixed.

**Found by** a model reading the project's records.

**How it showed.** It did not. The fault suite waited up to 90 s for what should take one, and most of its tests accepted any error. Seeds demanded progress only once all faults had ended, and allowed 90 s.

**Cause.** A time on real processes depends on the machine. With a load average over 300, the fault suite's pauses grew from about 1 s to 14 s.

**Fix.** The exact goals are held by the simulator's clock, and real processes get a bound that a busy machine can meet.

| Test | Demands | Worst that we saw |
|---|---|---|
| `OneFault.*`, `OneChange.*` | The goals of `docs/failover.md`, measured by the probe's own canaries: 250 ms for a killed owner, 1 s for a frozen or cut-off one, 50 ms for every other shard. No `-CLUSTERDOWN` and no `-OVERLOADED` | 52, 664 and 27 ms, in 31 seeds |
| `LostZone.*` | 5 s, also if the zone has the leading controller | 2.8 s, in 31 seeds |
| Every seed in which no disk was harmed | Each shard takes a write and a read within 10 s of the end of the faults. One seed in four (`lulls`) demands the same three times between faults | 5.3 s, apart from the case below |
| `test_every_shard_serves_within_three_seconds_of_the_loss_of_an_owner` | 3 s, in one of up to five trials | 1.1 s, in six runs at a load average of about 150. The probe reports once a second |
| Every test of the fault suite | Only errors that a fault explains, so no `-ERR` | |

**What it uncovered.** Five of 1,500 seeds with every harmless fault took 8 to 15 s. In each, chaos had dropped several fetches of the log on a link that stayed up, and the wait for a reply had doubled to 16 s. A real link
that loses a message breaks, which fails the call at once. So we left the product alone, and seeds with chaos get those 16 s more.

**What failed.** A first bound of 5 s for real processes passed even with `suspect_after` at 10 s: a frozen owner was then still replaced within 3 to 4 s, probably by the rules for slow links. The bound of 3 s fails there.

**Cost.** About 7 s of the simulator and 15 s of real processes.

**What is left.** A seed that has harmed a disk demands no time, since its shard may need a salvage. The simulator's code takes no time to run, so it says nothing of the goals that real machines miss under load.
