# XC1. Quick hand-offs outran a backup

Area: speed. Kind: bug. State: open.

**Found by** two models that checked records. **Not fixed.** We take it for a limit of speed, so it is in [Sizing](../details/sizing.md#where-it-is-slow), and has no test.

**How it showed.** A cluster had 256 shards in three zones, and `hand_off_after=2s`. The machine's load was 65 to 108 on 32 cores. The backup that held every shard fell behind, with no fault too: in 81 s, the fully copied shards went from 256 to 163.
All shards served, and the cluster was healthy 8 or 9 s after the load paused. With the default of 30 s, it was healthy 11 s after the same faults. Status advised adding write nodes, which would not help.

**Cause.** Probably the hand-offs come faster than that backup can copy their files. That was not proved, and nobody ran it on an idle machine.
