# AR1. After a leap of the clock, a past second gave a later state

Area: archive. Kind: bug. State: fixed.

**Found by** a model that read the archive's code before its release, and then shown in the simulator. In each case the export ended with no error.

| Case | What `export --from --at` gave | Cause |
|---|---|---|
| Most clocks are 60 s behind for 15 s, and are then set right | For each second of that minute, a value that was written after it | A new chain always cut its predecessor short, and then claimed all seconds that it leapt over on the way back |
| The cluster starts after three days, doubts its time, and is confirmed later | For any time in the doubt, the state at its end. So the export from "before the mistake" had the mistake. | A gap between two seconds was taken for an outage, in which nothing changes |
| The clocks are set back, and one backup writes its new bases later than the other | Some shards from before the change and some from after it, 30 s apart | Each shard chose between its chains alone |

**Fix.** A gap of over five minutes ends a chain, so its seconds are refused. So does a gap of over 2 s while the chain is still behind its predecessor.
A chain that ends without having caught up no longer cuts its predecessor short. Seconds that one shard has given up are given up by all.

The other option was a flag in each second's record, to say that the owner doubts its time. That would keep the seconds of a long outage readable,
but it misses a whole cluster that starts some hours behind, which doubts nothing. The price of the choice is a hole after a long outage of any one shard.

**What is left.** Seconds go by the cluster's clock, and the promise assumes that most clocks are right. If most are slow, a second has later writes by up to that much.
No process can know that at the time, since the majority is all the evidence there is. Going by the fastest clock instead would let one wrong machine misname every second.

**Tests.** `Archive.ClocksThatWereBehind*`, `Archive.TheSecondsThatTheClusterLeapsOver*`, `Archive.NoSecondMixesShards*`, and `Archive.SlowClocksMoveNoSecond*` for both sides of the assumption.
