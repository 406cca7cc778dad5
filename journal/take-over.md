# A take-over's proof, and the rest of the log

Area: archive. Kind: decision. State: current.

## The problem

Release 0.5.0 opened a standby after ten seconds of silence. A source that could not read the place went on taking writes ([KN2](bugs/KN2-two-sites-took-writes.md)), and a cut uplink is an ordinary fault.
A take-over also dropped the archived writes of seconds that had not ended: about 250 ms always, and up to three seconds with fewer shards ([RO3](bugs/RO3-a-smaller-standby-dropped-archived-writes.md)).

## The lease

| Option | Verdict |
|---|---|
| Always hold a lease | No. An outage of S3 would stop the writes of clusters that have no standby |
| Only the operator's word | Kept as `--switched-off`. Alone it is useless when nobody can reach the site |
| A lease by a flag, renewed by the backups' looks for fences | Chosen. The looks existed, so it adds no message |

**The first design had the danger the wrong way round.** It asked that a shorter lease be archived before it counts. A shorter one is harmless, since the follower only waits too long. The danger is a longer one, or none.
And to have that archived is not enough: the follower may have read the old length and opened, and the longer lease would then revive a look from before the fence. So the owner also needs a later look.

**The check is made for each group of writes,** by both clocks, after they have arrived. The owners' lease is checked at the commit instead. Here that would also stop the records that end the lease, and the demotion.
At first that let a write that arrived in time be acknowledged late, so [the reply now has a check too](#a-try-by-another). With no lease the check is one comparison. Its cost with one, two readings of a clock, was not measured.

**The look that finds a fence also renews the lease.** The gate used to wait until no change of the `Restoration` was in the log, so a stalled log would have left it open. Now it closes at once. That was found by reading, and has no test.

`--switched-off` still waits until the archive has stood still for ten seconds. That proves nothing, but a growing archive disproves the word, and a source that runs after all then confirms and loses nothing.

## The rest of the log

| Option | Verdict |
|---|---|
| Apply the rest, and move the shard's time | No. A take-over that is given up would skip the slow source's later writes |
| Mark the shard as unable to follow, apply the rest, and load it again if the take-over is given up | The first design, and not built. If the follower dies halfway and the source is gone, there is no later base to load, so only `--now` is left, with a part of the rest |
| Apply the rest, leave the time, and later apply those seconds as one step | Chosen. Any follower can do it again, and nothing is loaded |

A second follower may have read more or less than the first. So each size of the rest has a round of its own, and is sent only from a read that began in that round.
The model's first version let a follower choose how many seconds to join, and Spin showed a key going back. The joined step must end exactly at `ahead_until`.

## What the model says

`models/check models/follow.pml` finds no error in the lease's 23 million states, or in the rest's 505,000. It finds one without each of these: the lease, the margin, counting from a look's start, the check after arrival,
waiting for the archive, the later look, the fence before the read, the rest's round, the read in that round, and the joined step. The model has one shard, one backup and no salvage.

## How each test was seen to fail

| In a build | These fail |
|---|---|
| That takes silence for a proof | `TakeOver.FromASilentSource*` |
| Whose queue, or whose way round the queue, ignores the lease | `TakeOver.OfASourceThatIsCutOff*`, and three of `TakeOver.IsSafe*`. For the queue, also two of eight `TakeOverSeeds` |
| That ages a look only by the boot clock | `TakeOver.IsSafeFromASiteThatWasPaused*` |
| That obeys a longer lease at once | `TakeOver.IsSafeFromALongerLease*`, `TakeOver.IsSafeFromAStop*` |
| Whose `archive stop` does not wait | `TakeOver.IsSafeFromAStop*` |
| That ignores another standby's fence | `TakeOver.IsRefusedIfAnotherStandby*` |
| That sends no rest | `TakeOver.KeepsTheArchivedStart*`, three of four `UnevenSource.*`, and two of `LaggingSourceOfASmallerStandby.*` |
| That does not join the seconds | `InterruptedTakeOver.TakesNoKeyBack*` |

The owner first logged its lease again after each salvage, in case the new chain held no manifest. `TakeOverAfterASalvage.*` passed without that, and a follower that sees no lease only refuses, so it went.

The later look has only the model and a test of the rule itself, `LeaseOrder.*`.

## With release 0.5.0

These ran once each, on real processes.

| Of 0.5.0 | What happened |
|---|---|
| The source | `--lease` was refused. Alive, it confirmed. Lost, it needed `--switched-off` |
| The standby | A live source confirmed. A lost one needed `--switched-off --now`, and the error advised the upgrade. The old command was refused too |
| The follower, with a lost source | The take-over was refused, and the error named the follower |
| The command, with a lost source | The standby's owners refused it |

## A try by another

A model that did not write it tried this on real processes, with a folder and with a mock of S3.

**A write was acknowledged after its standby had opened.** A log may stall for three seconds before its writes are given up, and the margin of a lease of 10 s is 0.6 s. With the other members paused from 8.9 s after the cut, one run of three got OK after `promote` had returned. A paused site whose boot clocks stand still does the same with any lease.

| Option | Verdict |
|---|---|
| Wait longer at the standby | No. It would have to know the source's `request_timeout`, and no wait covers a pause |
| Stop the commit | No, for the reason above |
| Give up a shard's writes as soon as it finds a fence | No. A take-over from a live source would leave writes uncertain that the standby has |
| Let it commit, and answer `-UNCERTAIN` if the lease has ended | Chosen. With a lease it reads two clocks for each record, which was not measured |

The check alone left two ways round it. The look that finds the fence renews the lease, so a fenced shard counts only a look that found none. And a gateway asks again after `-UNCERTAIN`, and got OK from the receipt.
Each of the three parts has a test in `WriteUnderWay.*`, which failed in a build without it. A reply that has left the owner can still be slow to arrive, and nothing can prevent that. The model does not have the reply.

| These held | Result |
|---|---|
| A lease of 10 s while each write node, backup and the leader was stopped or killed, two nodes were paused for 13 s, and the lease was changed four times with a kill in each. S3 took 0.5 s for a request, and 3 s for a while | None of 79,700 writes through a gateway failed. The slowest took 0.75 s |
| An S3 that refuses the source everything, only listings, or only writes, or that takes 6 s. A longer lease while it refuses writes | The last OK came at least 1.9 s before the standby opened |
| A rest of about 150 values of 200 KB, into one shard from eight | The standby had exactly those |
| A hole in the archive before a take-over, and one after a take-over that was given up (simulated) | The lease was still known, and no key went back |

`Restore.AfterTheSourceIsLost*` had come to allow any state within a second. It now compares the standby with a snapshot of each shard's last archived record, and fails in a build that sends no rest.
