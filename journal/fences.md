# Do the tests of the log and the roles have teeth?

Area: testing. Kind: check. State: of its time.

**Problem.** A fence that no test misses can be removed by accident, and random seeds reach most of these races rarely or
never. [hand-off.md](hand-off.md) has the same study for the deep levels, and
[commit-checker.md](commit-checker.md) repeats it with a judge that hears every commit.

**Method.** Each fence was taken out of a copy of its source file, which was linked into `log_test` and then into the
scripted part of `whole_test`. The table names one test that failed. Where none did at first, marked \*, the test named was
added or tightened, and the removal was repeated.

## The log

| Fence removed | Caught by |
|---|---|
| Two members commit | `EpochChange.AWriteNeedsTwoMembersAndOnlyTwo` |
| An acknowledgement waits for the sync | `EpochChange.AWriteWaitsForSyncsAndNotOnlyForDelivery` |
| ... and for the sync of a trim \* | `Fence.AGapThatACheckpointCoversCountsOnlyOnceTheTrimIsSynced` |
| The log is synced; a failed sync halts | `LogDisk.AFailedSyncHaltsTheNodeWithoutAnAcknowledgement` |
| Only the named process acknowledges \* | `Fence.OnlyTheNamedProcessCanAcknowledge` |
| Only the named process joins \* | `Fence.ARestartedNodeDoesNotJoinAnEpochThatNamesItsLastProcess` |
| All members but one are sealed | `EpochChange.OneSealOfThreeIsNotEnough` |
| A restarted member is not fresh; then all must answer | `EpochChange.ARestartedMemberDoesNotCountWhileAnotherIsSilent` |
| Vouching | `EpochChange.EmptyDisksSayUnknownAndNotThatTheLogEnds` |
| The owner's seal alone is enough only if the epoch never opened \* | `Rollback.AnOwnerThatOpenedAnEpochCannotSayThatNothingFollowedIt` |
| ... and only from the same process \* | `Rollback.ARestartedOwnerCannotSayThatItNeverOpenedAnEpoch` |
| Two members have a witness | `Rollback.TheWitnessOfTwoMembersTellsOfTheForgottenEpoch` |
| A salvage waits for parties that are up | `EpochChange.ASalvageWaitsForAMemberThatIsOnlySlow` |
| One that is said to lose nothing waives only a silent node | `Removal.ASalvageThatIsSaidToLoseNothingWaitsForFilesOnAMachineThatIsOnlyLate` |
| A seal is answered after a sync | `Owner.WritesInFlightAtAPlannedMoveAllSucceed` |
| A sealed member stops | `EpochChange.AWokenOwnerAcknowledgesNothingAndConfirmsNoRead` |
| A sealed owner stops | `Backup.ARebuildInASurgeEndsAndDelaysNoWrite` |
| An older seal is refused \* | `Fence.ALateSealOfAnOlderProposalIsRefused` |
| An older opening is refused \* | `Fence.ALateOpeningOfAnOlderProposalIsRefused` |
| A proposal is carried out once \* | `Fence.AProposalThatEtcdRepeatsIsNotCarriedOutTwice` |
| A shard is created once | `EpochChange.AShardCannotBeCreatedTwice` |
| The furthest end wins | `EpochChange.TheFurthestEndWins` |
| No end below a known commit; no checkpoint below a known trim \* | One `Succession.NoEpochOpens…` test each |
| The tail is copied | `EpochChange.ATailOnOneMachineIsCopiedBeforeItIsShown` |
| Only a disk that vouches is a copy \* | `Succession.ADiskThatDoesNotVouchMayGiveTheEndButIsNoSecondCopy` |
| Only etcd activates | 28 tests |
| Followers apply only what an active owner committed | `EpochChange.NothingIsShownUntilTheEpochIsActive` |
| The feed checks the lineage | `EpochChange.AFollowerDoesNotApplyItsOwnRecordFromADeadEpoch` |
| Proposals are remembered, sealed and fenced in turn | `EpochChange.WhenEtcdForgetsAnEpochItsSuccessorFindsIt` |
| A member's latest active epoch is followed \* | `Fence.AnEpochThatEtcdForgotIsFoundThoughItsProposalIsNoLongerKept` |
| So is a bare active record \* | `Fence.AnActiveRecordAloneProvesThatAForgottenEpochMayHaveServed` |
| A read is confirmed by another member | `EpochChange.AWokenOwnerAcknowledgesNothingAndConfirmsNoRead` |
| ... in a round begun after it | `Owner.AMemberThatRestartsConfirmsNoReadForTheOldOne` |
| So is the question of a backup with no vote \* | `TwoBackups.OneWithNoVoteGetsNoAnswerFromADeposedOwner` |
| Only an owner that serves gives its lineage \* | `Fence.AnOwnerTellsNobodyItsLineageUntilItsActiveRecordCommits` |
| A release waits for the new members | `EpochChange.AFormerMemberKeepsItsRecordsUntilTheNewOnesHaveThem` |
| ... to hold the older log too \* | `Fence.TheLogIsNotCopiedWhileMembersHoldOnlyItsTail` |
| No release from an earlier epoch | `EpochChange.ADeposedOwnerCannotReleaseARestartedMemberOfTheNextEpoch` |
| No release from an epoch that names the node | `EpochChange.ARestartedMemberIsNotReleasedFromItsOwnEpoch` |
| A salvage leaps over lost indexes \* | `Succession.ASalvageUsesNoIndexThatTheLostLogMayHave` |

## The roles, and removal

| Fence removed | Caught by |
|---|---|
| An owner confirms its reads | `Owner.OneThatIsCutOffAnswersNoRead` |
| A write that changes nothing commits too | `Owner.OneThatIsCutOffDoesNotSayThatAConditionFailed` |
| A new owner reads at the commit position | `Owner.ANewOneReadsNothingOlderThanItsLogWhileItReplays` |
| Writes in flight are resolved by the lineage | `Owner.AWriteThatItsSuccessorLacksIsNotAcknowledged` |
| No write is accepted behind a refusal that the connection has yet to hear \* | `UnheardRefusal.NoWriteIsAcceptedBehindItInTheSameTurn` |
| The slot lock | `Owner.AWriteDoesNotSlipBetweenALookupAndItsResult` |
| A lookup waits for the slot's earlier writes | `Owner.AConditionalWriteSeesTheUncommittedWriteBeforeIt` |
| A lookup ends with its epoch \* | `Owner.ALookupEndsWithItsEpoch` |
| A scan's snapshot ends with its epoch \* | `Scans.ASnapshotDoesNotOutliveItsEpoch` |
| A scan's hold stops writes \* | `Scans.OneEndsThoughWritesIntoItsRangeNeverPause` |
| A damaged log stops a node vouching \* | `Owner.AMemberWithADamagedLogDoesNotSayWhereItEnds` |
| A backup needs a whole tree | `Backup.AHalfBuiltOneRedirectsEvenWhenAskedDirectly` |
| A backup asks the owner, and waits for that position | `Backup.OneThatCannotAskTheOwnerRedirects` |
| A proof's age | `Backup.ALocalReadIsNeverTwoSecondsStale` |
| A proof is later than `READONLY LOCAL` | `Backup.ALocalReadShowsNothingFromBeforeItsConnectionAskedForIt` |
| A rebuilt top shows nothing older than the last \* | `Backup.ALocalReadDoesNotGoBackwardWhenTheTopIsRebuilt` |
| A top is rebuilt after a salvage \* | `Salvage.AnOwnerThatStaysForgetsTheRowsThatItHadCachedOfLostFiles` |
| A down node is forgotten only when all is copied | `Removal.ADownNodeWithTheOnlyFilesIsNotForgottenAndDrainsWhenItReturns` |
| A removal does not stand in for its answer | `Removal.AnEpochChangeStillWaitsForADeadMember` |

One removal is still not caught: **a folder that is given another name forgets its processes.** By reasoning it is redundant:
processes are drawn at random, so another node's folder never lists the one that a placement names.

The window of `Outcomes::UnheardRefusal` lies inside one turn of the loop, and 150 seeds missed it. Its script pauses the owner
until a failed lookup and many more writes are all waiting.

The 150 seeds also missed the four other removals that they were tried on: a proposal carried out twice, both fences of
scans, and the top after a salvage.

Seeds were then aimed at the two forks of a forgetful etcd, with `--faults split-forget --seconds 40`, on 400 seeds each:

| Fence removed | Random halves, 1 to 4 s each (500 seeds of 14 s) | Groups just large enough to serve, 1 to 10 s each |
|---|---|---|
| The witness of two members | 0 failed | 5 failed, 4 of them with wrong answers |
| The owner speaks alone only if the epoch never opened | 0 | 0 |

The first fault looked thorough and found nothing, so a new fault is worth trying on a fence that has been taken out. The second
fork needs three proposals and a cut within one round trip; only its script and the model hold it.

## Rules that a model's counterexample called for

| Rule | Scripted test |
|---|---|
| Followers apply, trim and delete only up to what an active owner announced, and apply an old epoch only up to the end that its active successor recorded | `EpochChange.NothingIsShownUntilTheEpochIsActive`, `EpochChange.AFollowerDoesNotApplyItsOwnRecordFromADeadEpoch` |
| When only one member vouches, all of its log that is not known to be committed is copied before the epoch opens | `Succession.WhenOnlyOneVouchesAllOfItsLogIsCopied`, `EpochChange.ATailOnOneMachineIsCopiedBeforeItIsShown` |
| An owner serves only once it has committed an active record | `Fence.AnOwnerTellsNobodyItsLineageUntilItsActiveRecordCommits` |
| A write in the old log is answered only from the active successor's end, and is otherwise uncertain | `Owner.AWriteIsNotAcknowledgedFromAnEpochThatIsNotActive`, `Owner.AWriteThatItsSuccessorLacksIsNotAcknowledged` |
| A restarted member's account counts only once every party has answered | `EpochChange.ARestartedMemberDoesNotCountWhileAnotherIsSilent`, `Removal.AnEpochChangeStillWaitsForADeadMember` |
| A seal remembers its proposals, and a later one continues from any that has an active record | `EpochChange.WhenEtcdForgetsAnEpochItsSuccessorFindsIt`, `Fence.AnActiveRecordAloneProvesThatAForgottenEpochMayHaveServed` |
| An install needs each new file synced by two holder processes of the current epoch, on two machines | `InstallCheck.NeedsTwoHoldersOfThisEpochOnTwoMachines`, `Race.ACopyMadeInAnEarlierEpochDoesNotCount` |
| A staged file goes only once a committed manifest rules it out | `HolderFence.AnUnstagedFileWaitsForTheManifestThatMayListIt`, `Race.ARefusalDoesNotUnstageAnInstallThatMayStillCommit` |

## Other systems' bugs

| Report | What went wrong there | Scripted test |
|---|---|---|
| slatedb/slatedb#1622 | The fence of an old writer was collected | `Owner.OneThatWakesAfterItsLogWasMergedAwayAcknowledgesNothing` |
| apache/hbase `TestIOFencing.java` | A deposed server's merge removed live files | The three `Race.AMergerPaused…` tests |
| slatedb/slatedb `rfcs/0029-gc-safe-sst-ulid-timestamps.md` | An unpublished table was collected by age | `Race.StagedFilesOutlastAnyWaitForTheirCommit` |
| facebook/rocksdb#2722 | A merge within L0 dropped tombstones | `Deletion.SmallMergesKeepATombstoneWhoseValueIsDeep` |
| scylladb/scylladb#20788 | A filling replica merged a tombstone away | `Mirroring.ANewMergerMergesNewRunsButKeepsTombstonesUntilItHasTheOldOnes` |
| scylladb/scylladb#14870, #14823, #16752 | A surviving log segment was replayed | `SharedLog.ADeletedKeyDoesNotReturnFromASegmentThatAnotherShardPins` |
| dgraph-io/badger#2310 | Value clean-up wrote back a deleted value | `Deletion.AMergeThatCopiesAValueDoesNotBringItBack` |
| facebook/rocksdb#6799 | Two merges took the same inputs | `InstallCheck.OnlyOneOfTwoOverlappingMergesInstalls` |
| facebook/rocksdb#10922 | Runs were ordered by a number that merges lower | `InstallCheck.RefusesInputsThatAreNotNeighboursInOrder`, `InstallCheck.AHandOffMustSpanTheCoveredPosition` |
| apache/bookkeeper#2614 | An unfenced replica took a delayed write | `EpochChange.AnUnsealedMemberAloneCannotKeepTheOldEpochAlive` |
| neondatabase/neon#12778 | The highest promise was taken for the best source | `EpochChange.TheMemberWithTheHighestPromiseIsNotTheSource` |
| Kafka KIP-903 | A late message admitted a wiped node | `Fence.ALateAcknowledgementDoesNotMakeAWipedNodeAWitness` |
| Kafka KIP-101 | A restarted follower cut its log | `EpochChange.AFollowerThatRestartsAtOnceKeepsWhatItAcknowledged` |
| tikv/tikv#15035 | A restarted node forgot the lease that it backed | `Owner.AMemberThatRestartsConfirmsNoReadForTheOldOne` |
| apache/kvrocks#1319, #3356 | Catch-up never ended; a slow replica blocked in silence | `Backup.ARebuildInASurgeEndsAndDelaysNoWrite`, `Backup.AFrozenOneIsReportedAndHoldsUpNeitherWritesNorTheLog` |
| cockroachdb/cockroach#74694, #85127 | Catch-up starved the live path | `Backup.ARebuildInASurgeEndsAndDelaysNoWrite`, `Mirroring.ANewBackupTakesLiveFilesFirstAndHistoryAtItsCap` |

Simulated disks do not slow down under load, so the last row shows only that copies keep to their cap and that no write
waits for one.
