# What the compiler can give

Area: speed, tools. Kind: decision. State: current.

## The problem

A write's profile is flat: hardly a function has 2% of a loop. Such code pays for calls between files and for its layout in
the caches, which the compiler can mend if it sees the whole program and knows what is hot.

## Options

These are local trials with `benchmarks/compare.py --pair`, each against the plain build (`-O2`) of the same source, through
a gateway with 256 shards. The machine was at a load of 150 to 180. The first row had 130,000 writes a second, and the others
100,000. All predate the new paths of this release.

| Build | µs a write, all roles | Change | Its price |
|---|---|---|---|
| A profile, and link-time optimization | 13.9, 13.8, 13.8 against 15.4, 15.3, 15.3 | -10% | Two builds and two runs: an hour of one core |
| Link-time optimization alone | 15.8, 15.1 against 16.9, 15.9 | -7%, -5% | Each program is compiled again whenever it is linked |
| `-O3` | 15.6 against 16.5 | -5% | g++ 12 warns of overflows in its own headers and in fmt's, so `-Werror` refuses it |
| A profile that is checked in | Not tried | | Hundreds of files that go stale as functions change |

We expected 4% of the first. It took 11% off the write nodes, 13% off the backups and 21% off the merge node, but only 2% off
the gateway, which at that rate we take to be mostly in the kernel. The trial's mix is also most of the training, so other
traffic may gain less.

## The choice

`make package` builds with a profile and link-time optimization. Plain `make` stays at `-O2`: link-time optimization would
make every edit, and each of the many test programs in CI, pay for a compilation of the whole program. So figures from a plain
build are about a tenth worse than the package's.

`packaging/train.sh` is the training run.

- It sets `hand_off_after=4s`, so that half a minute has merges and cold reads.
- The generator is the same program, so its profile is sent elsewhere.
- It stops each process with signals, since `local down` kills, and a killed process writes no profile.
- What it never runs, such as a failover or a restore, is still compiled for speed (`-fprofile-partial-training`).

Warnings are no errors in these two builds, since they change with the profile. The same run, with every answer checked, then
tries the program that ships. **The fault tests run only on the plain build,** unless `TERCET` names `build/package/tercet`.
