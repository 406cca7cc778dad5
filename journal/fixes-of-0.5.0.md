# What the fixes after 0.4.0 cost, and what is still unchecked

## Speed

The two commits ran alternately on an idle guest with 32 cores of an AMD EPYC. In the first run of 0.4.0 the host was busy.

```sh
benchmarks/compare.py --dir scratch --up='--write 3 --merge 1 --backup 2' --no-read-back --runs 1 --scale 0.1 --seconds 8 --cases rollout expiring --stores tercet --gateway
```

| Thousand writes per core-second | 72d5279e | 5fe1ea4c |
|---|---|---|
| The rollout mix | 152, 193, 191 | 170, 199, 162 |
| Writes with an expiry | 201, 276, 229 | 222, 248, 225 |

The medians are 11% and 2% lower, and both lie within the old range. Runs this short would not show a loss of a tenth. Each bug's page has its cost in availability.

## Testing

Three models tested 0.4.0 and reported 32 finds. Four more tried to break the fixes and reported 30, about a third of them caused by a fix.
So a fix that nobody else has tried should not be trusted. The second fixes, of those 30, have had no such try, and nor have those of CO2, SU1, SU2, V5, HI1, HI2, HW8 and HW13.

## Leads

- With 1,024 shards, 30 ms for each request to S3 and a restarted backup, `demote` had not returned after a minute, in 2 of 2 runs on a very busy machine. Its new audit may start again and again.
- A raise of `keep_versions_for` may be lost if the owner dies before its next manifest, and the setting is then lowered.
- `FullCluster.RefusesGrowthAndDeletesItsWayOut/backup` failed on several commits, as the disks stopped being full after 8.5 s and not 8. It later passed 20 of 20 shifts. Neither was traced.
- `Namesake.GivesTheNameBackToTheFolderThatShardsWaitFor` failed on 10 of 40 shifts, apparently by F1.
- Most new simulated tests of the archive were never run against the old code.
