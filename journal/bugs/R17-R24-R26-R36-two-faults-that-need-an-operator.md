# R17, R24, R26, R36. Two faults together stop a shard that has lost nothing

Area: log. Kind: bug. State: fixed in part.

R17, R24 and R36 are fixed. **Still open:** R26, for which any fix would risk a loss.

**Found by** a model reading the project's records.

## R24. An epoch that never opened took an accepted loss

**How it showed.** A zone was destroyed, the leader had yet to notice and named two of its processes in a proposal, and that proposal's owner restarted. The shard waited for `salvage --accept-loss`.

**Cause.** Only the owner's memory knew that the epoch never opened. On disk it looked like two lost members.

**Fix.** The owner of a proposal whose other parties all lie in one zone notes on its disk that it has not opened it (`ShardMemory::unopened`). It takes the note back, and syncs that, before it tells anyone that it has.
A note that is there is proof after an orderly stop. After a crash it could be an old image's, so it takes a plain salvage, which the destroyed zone and the crash need in any case.
The owner may crash before the note is synced, but then it lacks the open record too. So the rule for members that lack it now counts copies as a commit does, by zone.

The note says "not opened" rather than "opened", so that an owner of 0.2.0, which writes none, proves nothing.

**Tests.** `DestroyedZone.*`, two cases of `Succession`, and `NO_SYNC_BEFORE_REPORT` in `models/rollback.pml`, which passes as built in 184 million states.

**Cost.** One more sync in the epoch changes of such placements, which only clusters of two zones or two machines usually have. Their owner's disk is part of every commit anyway. Not measured. The field is at the end of its struct.

## R36. A damaged record that was never acknowledged

**How it showed.** The only copy of the log's last record was damaged, and another member had restarted. The shard waited for a plain salvage.

**Cause.** A broken tail was left out only if every other member could prove that it never had it. Nobody asked the owner, who alone commits.

**Fix.** An owner that has not restarted says exactly how far it committed, and a broken tail beyond that is left out. It now remembers that position after it has stood for the next epoch, where it used to answer zero. That is the
usual case, since the only copy of a record is nearly always the owner's. Owners of 0.2.0 answer exactly or with zero, which proves nothing.

**Tests.** `LostTail.ARestartedMemberDoesNotMatter...`, `LostTail.ADamagedRecordThatTheOwnerCommitted...`, and `NO_OWNERS_COMMIT` in `models/epoch.pml`. `LostTail.ARestartedMemberIsBelievedOnlyOnAnOperatorsWord` demanded the wait that is now gone.
It makes the same demand with the owner as the restarted member.

**Cost.** None.

## Why the rest stayed

In each case there is a second run, in which everything that can be reached has the same bytes and gives the same answers, and in which going on loses an acknowledged write. No rule can tell the two apart. The second run is within the promises,
so the shard had to wait in both.

| Id | The harmless run | The run that looks the same |
|---|---|---|
| R17 | The power fails, and machine C never returns. A and B restart. | A and C acknowledge one more write just before the power fails, and no report has told of it. A returns on an image from before that write, and C is only late. One disk is lost, which the copies must cover. |
| R26 | B dies, and A dies before B is replaced. C runs on. | A and B acknowledge one more write that has not reached C. Both are only down. If the survivor is the owner it has every write, but A and B may be cut off, and [go on by themselves](H2-an-orderly-stop-and-a-lost-disk.md#what-is-left-and-why) once etcd has gone back. |
| R36 | Only B synced the last record, and it is damaged there. The owner restarts. | The owner synced it too, acknowledged it, and returns on an image from before. |

R17 and R36 took a plain salvage, which is the operator's word that no disk is an image. For R26, replacing a dead member at once would shorten the window of 2 s and not close it, and [costs the pace](../pace.md) that keeps a failover from stalling other shards.

R26 has a test in `tests/known/test_simulated.py` that is expected to fail.

## R17 and the rest of R36

Peers now remember how far each node had synced, which tells the two runs apart unless the image is from the last moments. A shard whose other members are confirmed [goes on by itself](../absent-member.md) after 45 s.
The second run, with an image that no mark contradicts, is now a stated assumption about disks.

**Tests.** `AbsentNode*`, `AbsentMember.*`, `RaggedStop`, the simulator's fault `absentee`, and `test_shards_serve_by_themselves_after_a_power_cut_from_which_one_node_does_not_return`.
