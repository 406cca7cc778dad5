# Eras of the archive's seconds

Area: archive. Kind: decision. State: current.

## The problem

An archive names its states by the time of day. Once the clocks are set back, one name means two instants, and release 0.5.0 inferred from the seconds alone which chains were from before the step.
That fails for a shard that was down, since its log shows no fall. It gave a second that mixed two times ([SA4](bugs/SA4-a-second-mixed-two-times.md)), an archive that offered no new second ([ZA2](bugs/ZA2-a-shard-missed-a-leap-of-the-clocks.md)), and a take-over that never ended ([SA3](bugs/SA3-a-shard-that-was-down-hid-a-step-of-the-clocks.md)).
A better guess for the first had caused [ZA1](bugs/ZA1-a-new-chain-passed-for-old.md). The place lacked the fact.

## The decision

Each second carries an era, which counts the steps back of the cluster's time. A chain has one era, and a state takes all its shards from one.

| Question | Chosen | Other options |
|---|---|---|
| What counts | Confirmed steps back of 4 s or more, since version 5. Era zero is written as before | The prototype counted every confirmation. The upgrade of a cluster that had ever confirmed its time, and each step ahead, would then reload every standby. A step of under 4 s can't lower whole seconds by 5, which is what ends a chain anyway |
| How nodes agree | A node takes the highest era of any that has had all its confirmations | Deriving it from each node's own steps. A node that missed two confirmations knows only the last step, and two nodes can measure one step on either side of 4 s. Shards would then stay in different eras for good |
| Which era gets a name | Only runs of seconds that all shards have compete, in `SeparateEras` | The prototype joined the seconds of any shard, so the first new base hid the old era, and an archive with a shard down had no second at all |
| The order of eras | That of the log | Their numbers. An era can fall, if every node goes back to an old disk, and the newest seconds would then be hidden for good. Status does go by the numbers, and is wrong only until each shard has reported |
| Where a standby keeps it | In `Origin` | Trying each era until the sum of the chains' ids fits needs no new field. But a restore that is resumed after a later era has taken its second would then fill the remaining shards from the wrong one |
| The lag in status | While the latest second is of an earlier era, the time since the step plus the lag at the step | The difference of the two times is zero for as long as the step was. A new leader knows only how long it has led, so it understates the lag |

The inference stays within an era, for old places and for falls of a few seconds. A purely logical counter in place of seconds would need it too, to translate a time.

It costs 4 bytes in one record a second for each shard, and only after a step back. A shard that was down during the step now needs a new base, and its standby a reload, even if its own seconds never fell.

## A reader that is given no exact state

A plain `restore` took the latest snapshot, however many seconds followed it ([OU7](bugs/OU7-a-plain-restore-took-an-old-snapshot.md)). The same mistake was in `--at latest`, which took the last second of all shards however far the others went on.

| Option | Verdict |
|---|---|
| Take the latest second in place of the snapshot | A billing script that relies on one exact instant would silently get a second, which is not one |
| Warn, and go on | A restore can't be done again in the same cluster, and scripts don't read warnings |
| Refuse only if a later write exists | It needs the whole log after the snapshot, and the same script would work on one day and not on the next |
| Refuse, and name the choices | Chosen. A run that was only for the snapshot does not count as going on |

`--at latest` bears with 10 s between shards, so that a failover does not refuse it. An archive that is old as a whole can't be told from one whose cluster was lost then, so it only gets a notice.

## How the tests were seen to fail

Each part was switched off by itself, in one build.

| Without | What fails |
|---|---|
| Any era | The three `ArchiveEras.*` at 8 shards, `.LetATakeOverEnd*`, and 8 of the first 10 seeds of `ArchiveSeeds.NoSecondMixesTwoTimes*`: two with a wrong second, five with none, and one with no new one |
| The limits on what counts, as in the prototype | `.DoNotBeginWithASmallStepOrOneAhead`, and `ArchiveBeforeEras.IsFollowedThrough*` |
| The lag of an earlier era | `.LeaveStatusWithTheLatestSecond*` |
| The order of the log | `.OutlastAPowerCutAndAreFollowedEvenIfEveryNodeLosesItsOwn` |
| The era of a restore that is resumed | `Restore.ThatWasInterruptedKeepsToItsEra*` |
| The refusals | Four `ArchiveChoice.*`, and `Restore.ThatNamesNoState*` |
| The seconds that a start notes ([JO5](bugs/JO5-a-renewed-key-expired-in-the-archive.md)) | `LateRenewalAmongSeven.*` |

On real processes, a source and a smaller standby of 0.5.0 went through a confirmed step back, and were then rolled and upgraded. The archive kept its one run of seconds, and the standby was not loaded again. It followed a later step, and the program of 0.5.0 could still export that archive.

## The try by a model that did not write it

On real processes, each shard's key held the true time of its write, and the offered seconds were exported and compared with the acknowledgements.

| Tried | Result |
|---|---|
| Steps of 20 s to an hour with shards down, `--keep-for` of 6 to 10 s, and snapshots on both sides of the steps | No mixed second, and no snapshot changed |
| Steps within 10 ms of 4 s, a paused owner, restarts with clocks behind | The same |
| Two followers, one that was away until its era had expired, a step during a reload, a planned switch just after a step | The standby had every write |
| Places that 0.5.0 wrote through steps and leaps, read by both programs | The same seconds and rows. In both, one second was mixed ([ZA4](bugs/ZA4-steps-that-begin-no-era.md)) |
| `--at latest` during failovers, a restart, and after a site was lost over 8 s | Never refused |
| A site whose shards ended 20 s apart | Refused, rightly, but the error only told how to drop the later writes. A follower and a take-over keep them, and it now says so |
| A time that falls with no confirmation | **Broke.** The archive offered no new second and the standby stood still, while status showed a lag of under a second. See ZA4 |
| In the simulator, an owner that misses a confirmation and serves on, and logs that go back an era and forth again | Held. The first test of the latter never made a log go back, as a probe showed, since the controller had replaced the heir |

For the fall with no confirmation there were three options.

| Option | Verdict |
|---|---|
| Begin an era where a provisional time yields | It misses nodes that are restarted once their clocks are mended, and then learn the right time afresh |
| Begin one whenever a node's steady time falls | One stray boot clock would cost every shard a base, and every standby a reload |
| Compare with the saved time | Chosen. It outlives a restart, and leaves out all that most machines have not witnessed. It is up to 5 s old, so a small fall escapes it |
