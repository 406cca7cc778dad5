# What the fixes of 0.3.0 cost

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
They were measured only together. The runs are short, and have no fault, move or TLS, so they don't show what verifying a copy or fencing an epoch costs.

**Availability** is where the fixes cost most. Each bug's page in [bugs/](bugs/) gives its own, and the changelog lists what an operator must do.
