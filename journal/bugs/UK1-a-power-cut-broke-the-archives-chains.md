# UK1: A power cut broke the archive's chains

Area: archive. Kind: bug. State: fixed.

**How it showed.** All nodes were down for 35 s under load, and the archive got a hole of 39 s, "since its time was unknown or has leapt".

**Cause.** After a stop of all nodes, a node trusts the wall clocks only once every other has answered, since one may have kept running and know better. Shards can serve before that. Their writes are logged with an unknown second, and would count toward the last known one, from before the cut. So the chain rightly breaks.
In the simulator one node that came 2 s late broke every chain, and one that came 0.5 s late broke none. The first sighting was not run again, so that it had this cause is an inference.

**What it costs.** No acknowledged write is missing from the seconds after the hole, and the hole is mostly seconds with no writes. But each shard needs a new base, and a standby loads again.

**Fix.** With the archive on, writes wait for the first 5 s of such a doubt.

**Other ways.** Logging the wall clocks' guess would give wrong seconds exactly when the doubt is right. Waiting until the doubt ends would stop writes for as long as the cut lasted, if one node stays down.

**What the wait costs.** In local trials, writes paused for no longer than before after a failover, a node's restart, a restart of all write nodes, or a stop of all for 12 s. If one node stayed down after that stop, they came 5 s later.

**What that left.** A node that was over 5 s late still made a hole if writes were taken meanwhile.

## The second fix

After those 5 s, most wall clocks name the seconds, if they put the stop at five minutes or less (`ClusterClock::OfArchive`). The promise has always been that a second's time is off by as much as most clocks are. Nothing in the cluster expires by that time. If the late node then shows that it was ahead, an era begins, as after any fall of the time. That answers the objection above, which is older than eras.

| Other way | Why not |
|---|---|
| Count writes of unknown time toward the first later known second | The seconds in between would lack acknowledged writes. That is a wrong answer in place of a hole. |
| Log the guess beside an unknown second, and let readers trust it once it is confirmed | Restores, standbys, rollbacks and the feed all choose sections by their last second. Each would need two notions of that, and one that was missed would skip writes. |
| Hold the records back, and name their seconds once the doubt ends | For up to five minutes after a power cut, nothing would be archived. |

**Cost.** It needs format version 6. If most clocks are ahead at the start, a standby cluster's time is ahead by as much, which is five minutes at most, until the late node answers. A node remembers the seconds that it presumed only in RAM. So if all stop again during the doubt and the time then falls, no era begins, and readers must infer the fall from the seconds ([ZA4](ZA4-steps-that-begin-no-era.md)). A stop of over five minutes is a hole as before.

**Tests.** `ArchivePowerCut.UnderLoadLeavesNoHole`, which failed before the first fix with a node 2 s late, and before the second with one 10 s late. `ArchiveRestart.WithClocksThatALateNodeProvesWrong*`.

The expected failure ran with a debt limit of 16 MiB, and its successor had inherited 256 MiB from its fixture. It has 16 MiB again. That took no further change of the product: all five cases pass, also with ten other seeds.
