# R75. Random seeds missed some planted faults

Area: testing. Kind: bug. State: open.

**Found by** a model reading the project's records. **Still open,** for all but the clock.

**How it showed.** Seeds passed with five fences taken out (150 seeds), with one of two forks under a forgetful etcd (400), and with a node on its own wall clock (120). Scripts caught each.

**What we tried.** We planted the wall clock again. With `--faults clock`, 7 of 150 seeds gave a wrong answer. So seeds do reach it, when they are aimed.

Four fences were then planted again, and 150 seeds were aimed at three of them with `--faults`:

| Fence removed | Aimed seeds that failed | Its script |
|---|---|---|
| A proposal is carried out once | 0 | Failed |
| A scan's cut ends with its epoch | 0 | Failed |
| No write is accepted behind an unheard refusal | 0 | **Passed** |
| A top is rebuilt after a salvage | Not run, as no seed gives up data | **Passed**, as did 560 other scripts |

So two scripts no longer held their fences. The first sent one write behind the failed lookup, which is now refused with it. It sends 300, so that the owner works through its queues in the middle of them. The second read only on backups, which now start a new top for a reason of their own.
`Salvage.AnOwnerThatStaysForgetsTheRowsThatItHadCachedOfLostFiles` reads on the owner. Both fail without their fences, and passed with them on 20 seeds.

**What is left.** No seed catches those fences. The hold of a scan and the fork were not planted again, nor were the other fences, whose scripts may have gone blunt in the same way. One window lies inside a single turn of the loop, and the fork needs three proposals and a cut within one round trip, so a
script is the better test there. [The entry on fences](../fences.md) names each script.
