# R75. Random seeds missed some planted faults

**Found by** a model reading the project's records. **Still open,** for all but the clock.

**How it showed.** Seeds passed with five fences taken out (150 seeds), with one of two forks under a forgetful etcd (400), and with a node on its own wall clock (120). Scripts caught each.

**What we tried.** We planted the wall clock again. With `--faults clock`, 7 of 150 seeds gave a wrong answer. So seeds do reach it, when they are aimed.

**What is left.** The fences and the fork were not planted again, and no fault was written for them. One window lies inside a single turn of the loop, and the fork needs three proposals and a cut within one round trip, so a
script is the better test there. [The entry on fences](../fences.md) names each script.
