# What the fixes of 0.3.0 cost

Area: speed. Kind: figures. State: of its time.

**The rollout mix.** Release 0.2.0 (ee9ffea) and commit 6bf6b18 took turns on one idle guest with 32 AMD EPYC vCPUs, 16 of them for the servers:

```sh
benchmarks/compare.py --dir D --scale 0.2 --stores tercet --cases rollout --seconds 16 --runs 1 --no-read-back
```

| Figure | 0.2.0, three runs | 6bf6b18, three runs |
|---|---|---|
| Thousand writes per core-second | 185, 188, 174 | 188, 195, 172 |
| Thousand writes a second | 1,159, 1,134, 1,136 | 1,154, 1,134, 1,119 |
| Write p99, ms | 55, 91, 34 | 60, 99, 33 |
| Largest process, MiB | 409, 415, 415 | 442, 439, 442 |

Speed is the same within the runs' spread. The largest process is about 27 MiB larger in every run, which was not traced.
That commit has the fixes of status, salvage, the log's fence, the scrub, the clock and the client protocol, and not those of draining.

Commit a7fd9ac also has the bounds on requests and the fixes of full disks. It took turns with 0.2.0 in the same way, on another such guest:

| Figure | 0.2.0, three runs | a7fd9ac, three runs |
|---|---|---|
| Thousand writes per core-second | 176, 189, 188 | 179, 184, 186 |
| Thousand writes a second | 1,207, 1,164, 1,242 | 1,129, 1,133, 1,239 |
| Write p99, ms | 30, 61, 29 | 70, 69, 27 |
| `RANGE` p99, ms | 79, 61, 71 | 60, 64, 60 |
| Largest process, MiB | 417, 415, 413 | 439, 441, 433 |

The cost of a write is again within the spread. The median rate is 6% lower and the median p99 twice as high, but the runs overlap, and three can't tell that from noise.

Commit c29cd87 has all the fixes. The manual has its [runs of the mix](#the-runs-of-030-that-the-manual-showed) and its [pauses](#failover-against-020), each in turn with 0.2.0.
Its medians are 4% lower in writes per core-second and 3% lower in rate, and the runs overlap. But all three series put the median rate at or below that of 0.2.0, so a cost of a few percent is likely.
Of the pauses, only that of a frozen standby looks longer: 122 ms against 94 at the median.

The fixes were measured only together. The runs are short, and have no move or TLS, so they don't show what verifying a copy costs.

**Availability** is where the fixes cost most. Each bug's page in [bugs/](bugs/) gives its own, and the changelog lists what an operator must do.

## The runs of 0.3.0 that the manual showed

| The rollout mix | Release 0.3.0 (c29cd87) | Release 0.2.0 (ee9ffea) |
|---|---|---|
| Thousand writes per core-second | 162, 171, 172 | 186, 178, 169 |
| Thousand writes a second | 1,126, 1,156, 1,164 | 1,261, 1,190, 1,149 |
| Write p99, ms | 33, 33, 32 | 27, 31, 31 |
| `RANGE` p99, ms | 87, 81, 93 | 64, 82, 75 |
| Largest process, MiB | 440, 442, 434 | 410, 411, 415 |

## The fixes of 0.4.0

Marks, the log's end mark, the lease and measured time were timed only together ([figures](figures-of-0.2.0.md#the-fixes-of-040-against-030)). Each of three runs was 2 to 6% behind its neighbour of 0.3.0
in writes per core-second, and 17 to 24% behind in `RANGE`'s p99. The medians lie inside 0.3.0's range, so a cost of about 3% is likely but not shown.

## Failover against 0.2.0

```sh
benchmarks/failover.py --dir /srv/scratch --server-cores 0-15 --load-cores 16-27 --probe-cores 28-31 --write 6 --rate 400k \
  --warmup 5 --settle 1 --hold 2.5 --trials 2 --events write-killed write-frozen backup-killed -- --meters 40k
```

The two programs took turns at this command, on an idle guest with 32 AMD EPYC vCPUs. Each figure is the longest pause of writes in one run, in milliseconds. Every answer was right.

| Event | c29cd87 | Release 0.2.0 (ee9ffea) |
|---|---|---|
| Owner killed | 90, 71, 68 | 84, 63, 94 |
| Owner frozen | 660, 661, 657 | 661, 655, 675 |
| Standby killed | 44, 85, 50 | 69, 94, 40 |
| Standby frozen | 110, 167, 122 | 92, 111, 94 |
| Backup killed | 26, 25, 27 | 32, 25, 30 |
