# What the fixes of 0.7.0 cost

Area: speed. Kind: figures. State: current.

Since these runs, [the collapse](doubts-in-a-stall.md) has been traced and fixed, and [the marks](cheaper-marks.md) cost less.

The medians are 120,901 writes for each core-second before the fixes and 122,539 after them, a ratio of 1.01. **The machine
was too noisy for that to show that the fixes are free.** The hypervisor withheld 10 to 1,051 core-seconds in a run, and
0.6.0's own runs differ by 18%. In the quietest run of each, 0.7.0 made 4% fewer. **One run of 0.7.0 collapsed,** and we
don't know why. No run of either kept a write p99 of 25 ms.

[A later comparison](one-machine-after-width.md) has packaged builds on quieter machines, after the work on width.

## Method

The commits are e838c61a (0.6.0) and 0c80a7f5 (0.7.0). Both are plain builds of `make`, without a profile, so their figures
can't be set beside [those of the package](final-figures.md). One virtual machine with 32 AMD EPYC vCPUs and one disk ran
three rounds, each with 0.6.0 first:

```sh
benchmarks/compare.py --dir scratch --tercet build/release/tercet --best --rate 550k --scale 0.2 --seconds 36 --stores tercet
```

This is the rollout mix through a gateway, with default settings, 256 shards, three write nodes, one merge node and two
backups. Each run has a new cluster, and holds the rate for 36 s after 6 s to warm up. Each program generates its own load.
The rate was chosen beforehand, below the 650,000 that the package of 0.6.0 held. Every answer was checked and all keys were
read back, and all six runs passed those checks.

## Every run

Times are in ms. "Usual" is the median of the seconds' write p99s, and "slow" counts those over 25. "Stolen" is the
core-seconds that the hypervisor withheld while the generator ran. "Unsent" are requests that the generator could not send,
which count as late.

| Round | Program | Writes a second | Per core-second | Write p99 | Usual | Slow | `GET` p99 | Stolen | Unsent | Errors |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 0.6.0 | 550,147 | 119,316 | 614 | 228 | 36 | 3,178 | 666 | 51,073 | 0 |
| 1 | 0.7.0 | 72,585 | 18,058 | Unbounded | Unbounded | 36 | 20,185 | 1,051 | 12,752,439 | 1,295,864 |
| 2 | 0.6.0 | 523,470 | 120,901 | Unbounded | Unbounded | 36 | 18,350 | 816 | 886,288 | 8 |
| 2 | 0.7.0 | 547,689 | 135,315 | 786 | 22.8 | 14 | 68.6 | 10.3 | 76,344 | 0 |
| 3 | 0.6.0 | 549,603 | 141,004 | 37.4 | 24.3 | 16 | 18.7 | 28 | 0 | 0 |
| 3 | 0.7.0 | 550,236 | 122,539 | 307 | 67.6 | 31 | 295 | 119 | 944 | 0 |

| Median | 0.6.0 | 0.7.0 | Ratio |
|---|---|---|---|
| Writes for each core-second | 120,901 | 122,539 | 1.01 |
| Write p99 | 614 | 786 | 1.28 |

Both medians of 0.7.0 lie within the range of 0.6.0. The noise did not fall evenly: the median run of 0.6.0 had 816
core-seconds stolen, and that of 0.7.0 had 119. So the ratio of 1.01 probably flatters 0.7.0.

## By role

These are µs of CPU for a write, in the order of the rounds.

| Role | 0.6.0 | 0.7.0 | Ratio of medians |
|---|---|---|---|
| Write nodes | 3.84, 3.64, 3.37 | 19.9, 3.49, 3.75 | 1.03 |
| Gateway | 2.32, 2.35, 1.64 | 16.7, 1.83, 2.19 | 0.94 |
| Backups | 1.60, 1.57, 1.50 | 12.2, 1.50, 1.62 | 1.03 |
| Merge node | 0.505, 0.575, 0.498 | 4.56, 0.482, 0.509 | 1.01 |
| All server processes | 8.38, 8.27, 7.09 | 55.4, 7.39, 8.16 | 0.99 |

## What is not explained

- **The collapse of 0.7.0 in round 1.** It served 13% of the rate, and its errors were 1,082,290 `CLUSTERDOWN`, 112,315
  `TIMEOUT` and 101,259 `UNCERTAIN`. Its stolen time is the highest, but it also ran longest. Over each whole run, 13.3 vCPUs
  on average were waiting for the host, against 11.7 and 13.5 in the first two runs of 0.6.0. Those served at least 95% of the
  rate, with 8 `OVERLOADED` as their only errors. The pauses may have fallen differently, or 0.7.0 may bear starved machines
  worse. One run can't tell, and no logs were kept.
- **A write p99 of 786 ms in the quietest run of 0.7.0,** against 37.4 in the quietest of 0.6.0. Its usual second was no
  slower, at 22.8 against 24.3, which suggests a short stall. It was not traced.
- **The 4% between those two runs** is 0.30 µs for a write, with 0.19 at the gateway and 0.12 on the write nodes. That is
  one run of each, from different rounds.

The comparison was not repeated. The same command on a quiet machine would settle the cost. Both programs under the same
deliberate shortage of CPU would show whether the collapse is new.

## Under a stutter

To follow up the collapse, both programs ran side by side on one busy machine, and every server process was stopped and
continued at random, for half of the time. The load was the default mix through a gateway for 30 s, with 64 shards. In the
first three rows each cluster had its own stutter from one seed. In the others one thread stopped both at once.

| Mean stop | Offered | 0.6.0, writes/s | 0.7.0, writes/s | Worst pause, s |
|---|---|---|---|---|
| 0.1 s | 200,000 | 186,000 | 163,000 | 1.2 and 1.8 |
| 0.3 s | 120,000 | 94,800 | 87,300 | 2.4 and 4.0 |
| 0.3 s | 120,000 | 97,100 | 56,800 | 3.3 and 10.2 |
| 0.3 s | 100,000 | 72,800 | 71,300 | 5.3 and 5.7 |
| 0.3 s | 100,000 | 82,700 | 70,000 | 4.1 and 6.7 |
| 0.3 s | 100,000 | 74,700 | 49,900 | 4.0 and 8.2 |
| 0.3 s | 100,000 | 68,200 | 55,000 | 3.6 and 6.7 |
| 0.3 s | 100,000 | 79,400 | 72,400 | 3.8 and 3.9 |
| 0.3 s | 100,000 | 70,600 | 78,000 | 4.1 and 4.1 |

**0.7.0 served less in eight of nine pairs, by about a sixth on average.** So the collapse may well be a regression, though
none of these runs fell as far. Two pairs that mixed new nodes with the old gateway, and the reverse, did not single out
either. These are the leads:

- In one profile, `SenderQuarantine::Covers` took a quarter of the gateway's CPU. A stalled call raises a fence, and each
  later write then looks its mark up in a large table.
- Write nodes logged turns of up to 1 s of CPU time. On this machine that includes stolen time, and 0.6.0 does not log turns.
- A tester saw a bystander wait twice as long as on 0.6.0 beside heavy pipelines, perhaps because `AdvanceLanes` spends the
  turn's share before `AdvanceArrivals` runs.
