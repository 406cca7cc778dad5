# What the simulator found

Area: testing. Kind: check. State: of its time.

Bugs in the product that simulated runs exposed. A seed replays only on its own commit, so each is kept as a script.

At 8052c6f, seeds 100,001 to 200,000 had no loss and no wrong answer. One did not recover, and is listed below. With its
fix and packed batches, seeds 300,001 to 312,000 had no failure.

Faults were then added for what those seeds could not reach: twins, new addresses, stalled pools, ambushes on the steps of a
move, shared machines, faults longer than the controller's graces, and the three cases that had been documented as limits. They
found the salvage that took an old manifest, below, and a second cluster in the first second of a cluster's life, before a
controller that does not lead has learnt its id. After the fixes, 14,500 fresh seeds and 5,000 with narrowed `--faults` had no failure.

## Losses

| Seen as | Cause | Fix | Script |
|---|---|---|---|
| Deep files that no node could give (2 of the first 2,500 seeds) | `tercet remove` forgot a node at once if it was down, even for a moment. Its disk was then thrown away with the only copy | A down node is forgotten only once every shard serves without it and is on two other machines | `Removal.ADownNodeWithTheOnlyFilesIsNotForgottenAndDrainsWhenItReturns` |
| No member had the log, after one wipe (1 of 2,500) | While etcd was away, restarted members asked the owner whether they might drop their records. They were no longer the named processes, and the owner still counted their copies, so it said yes | No release from an epoch that names any process of the node | `EpochChange.ARestartedMemberIsNotReleasedFromItsOwnEpoch` |
| A record gone after a read error that passed | One failed read dropped the record from the index | It is kept until another copy replaces it | `Fence.ARecordWhoseReadFailedIsKeptAndTheShardStopsSayingThatItWaits` |
| A deposed owner's release obeyed | A restart forgot the epochs that the node had joined | Its records count as promises | `EpochChange.ADeposedOwnerCannotReleaseARestartedMemberOfTheNextEpoch` |

The second row's cause was deduced from the run's log and the code, and then reproduced by the script.

## Wrong answers

| Seen as | Cause | Fix | Script |
|---|---|---|---|
| A write accepted behind a refused one (39 of the first 200 seeds) | A slot's fence lifted too early, in three ways | See [pipeline-order.md](pipeline-order.md) | `Ordering.AWriteRefusedByTheFenceRaisesItAgain` and its neighbours |
| A second, empty cluster, which turned the real nodes away (2 of 1,000 seeds of 20 s, with `--faults` narrowed) | etcd went back to before the creation. Enough new nodes to make up `--expected-nodes` reported before any that carried the cluster's id | Creation waits up to 15 s for nodes that etcd lists | `LateCreation.NewNodesDoNotCreateASecondClusterBeforeListedOnesReport` |

That fix does nothing for an etcd that is wholly empty. If enough blank nodes report before any old one, a second cluster is
still created. The old nodes then stop, with their data intact.

## No recovery

| Seen as | Cause | Fix | Script |
|---|---|---|---|
| A shard said for ever that it waited for log | The flag outlived the need | It ends when nothing is lacking | As for the read error above |
| Two nodes unreachable to each other after a heal | Crossed dials had left two links. One was given up, the other revived, and only a *new* link cleared the suspicion | A working link clears it at the next tick. Clearing it at once made it flap | `Suspicion.APartitionThatEndsJustAsALinkIsGivenUpLeavesNoSuspicion` |
| Shards never created | etcd was emptied and every node restarted during the creation. Nobody had a list of nodes, without which an unknown shard may not start empty | Nodes keep the first list on disk. Dropping it once every shard was active proved too early, so it stays a minute longer | `Creation.GoesOnAfterEtcdAndAllPowerAreLostHalfway`, `LateCreation.GoesOnWhenOnlyEtcdKnewThatTheShardWasActive` |
| A removal never ended (6 of 9,000 seeds, or status stayed unhealthy) | etcd forgot the removal. The removed process had stopped reporting but answered probes, so it was neither up nor down | It goes on reporting | `Removal.OneThatEtcdForgetsCanBeDoneAgain` |
| A removal never ended | Two nodes were removed before the creation had finished, and etcd forgot that. Their answers were then needed | No removal ends before every shard is placed | `Removal.NoneEndsWhileAnEmptyEtcdIsBeingRebuilt` |
| A shard that only a salvage could free (only with `--faults` narrowed to removals, lost disks and etcd) | Deduced from the log: etcd forgot a proposal, and its owner, which kept nothing, was removed. With another member dead, too few were left to fence it | The last fix was too narrow: no removal ends before every shard serves | `Removal.ANodeThatKeepsNothingStaysWhileAShardMayNeedItsAnswer` |
| No backup listed (1 of the next 100,000 seeds) | etcd was emptied during a drain, so the operator was told that there was no such node; then an older etcd brought the drain back | A controller that is still hearing from the nodes asks the operator to wait | None |
| No backup listed | A drain had begun, its node crashed, and the repeated request was refused. The node went on draining | A drain that has begun reports the obstacle as progress | `Removal.ADrainThatHasBegunIsNeverReportedAsRefused` |

## A rolling restart that lost requests

It failed in 2 of about 115 runs on a busy machine, and two fixes had rested on guesses. Making the machine busy on purpose, and
logging why each connection ended, gave three separate causes.

| Provoked by | Seen as | Cause | Fix | Test |
|---|---|---|---|---|
| Every sync stalled for 400 ms in each 1.3 s | 6 of 8 runs lost requests after 450 to 480 ms of silence | A former owner can answer its last writes only once its successor's records are synced. The bench gave it up by a timer, and no length of timer is right | The bench gives up only a node that leaves a `PING` unanswered | `test_hand_over.py` |
| Five clusters on one core; in the simulator, stalls of up to 250 ms | The node closed a connection with 100 requests on it; 2 of 60 simulated restarts | A leaving node exited 500 ms after its last vote, though clients were still sending | It stays until they have been quiet for that long | `Leaving.*`, `RollingRestart.*` |
| Either | A restarted backup had copied 0.2 to 0.9 MB | The test was wrong: those were files made while it was away | It demands that no file be fetched twice, and that no other node copy any | `test_restart.py` |

With these, 24 of 24 runs passed: 20 with stalls of 400 or 700 ms, 2 on one core, and 2 plain. The one `-CLUSTERDOWN` was never seen
again, so its cause is still a guess.

## Removing a node that will never answer

After a blackout an epoch change waits for every member, so a dead one must be given up before its shards can serve, and so
before anyone can tell whether they are fully copied. These were reasoned about, and the last was built:

| Option | Why not |
|---|---|
| Only `tercet salvage` gives it up | It reports a possible loss where the other two members have everything |
| Forget the node, and hold back only the final answer | A node that returned would be turned away while it might hold the only files |
| Keep it listed, and mark it *written off* after 20 s down | Chosen. Seals stop waiting for it, the removal ends only when all is copied, and a node that returns drains as usual |

What is left: if another member runs on an image of its own disk, taken during its last process, writing off the one node
that knows better loses the writes since. Nothing can detect that. So the choice was later reversed in favour of the first
option, with a report that says when nothing is lost: see [fencing](fencing.md#four-holes-and-what-closing-them-cost).

## Two more from wider faults

**A salvage took an old manifest.** It preferred what the holders remembered unless the log's checkpoint covered more. A merge
covers no more, and holders save a second late, so after a blackout the salvage could name a merge's deleted inputs and give up
all of a shard's deep data. The higher version now wins. `Salvage.StartsFromTheLogsManifestIfTheHoldersRememberAnOlderOne` took three
tries to fail on the old code: the merge must end after the save, and the inputs' removal must survive, so it kills and cuts no power.

**A drain that never ended.** A node that knew nothing of a shard ignored that shard's changes in the map. A late open record then
made it a member of a dead epoch, and nothing told it again. A shard's log now starts from the map's active epoch.

## Two from a mistake on real machines

A script wiped a whole live cluster by accident, and four blank nodes heard the old controller for 300 ms. Two things were wrong
with what followed, and no seed had reached either, as seeds lose one disk at a time.

- **The shards started again, empty.** Every listed node had said that it knew no epoch, which passed for "never created", although
  the nodes' own map showed the shards as active. So an empty etcd plus the loss of a shard's three members dropped its deep files
  silently. The map now counts as a memory, and the shard waits for a salvage.
- **Two shards never got their second backup,** while status said healthy. That backup had promised itself to a higher epoch of the old
  map, and the owner ignored its refusal because it had no vote. Any follower's refusal now ends the epoch.

## Five in 80,000 seeds

All were removals that never ended; none gave a wrong answer.

- **Four:** a node was removed while a proposal that had named it was replaced but not yet superseded. The next owner had to seal
  that proposal, and its other party was dead. A removed node used to count as having answered, which had hidden this. A removal now waits
  while any shard has had a proposal replaced since its active epoch.
- **One:** a former member had been sealed by a proposal that etcd then forgot, so no owner's epoch was late enough to release it. It now
  tells the owner, who ends its epoch.

## A fork in the next 30,000

etcd was emptied and only blank nodes were up. The leader rightly waited. But its reply to a repeated report left out that it was
rebuilding, so a blank node took the next map for the list of the cluster's founders. A later leader believed that list, found that
nobody on it knew the shards, and started them empty. Every reply now says so, and a node assumes it unless told otherwise. The
flag had the unsafe value as its default.

One more seed was the generator's fault: it replaced a merge node by one on the only other holder's machine, and the removal was
rightly refused. It now adds a second node then, as the refusal asks.

## A damaged record that only its owner had

Seed 2033805 at ec3a55e stayed stuck. The owner of a log of two had written while cut off, and its file was then damaged. The record was
unacknowledged and nowhere readable, yet counted toward the log's end. The owner still had it in memory, and now writes it again.

Seed 3003451 at dedf91c was the same, but the damage showed only after the seal, when the memory was gone.

| Option | Why, or why not |
|---|---|
| A member with damage beyond its commit position neither vouches nor counts as fresh | Safe, but one read error that passes would then stop a shard whose third member is dead, even if the second has the record. |
| The member cuts its end at the damage | Loses a write that it and a silent member had synced, if it had not yet heard of the commit. `LostTail.ADamagedRecordThatASilentMemberMayHaveIsWaitedFor` shows it. |
| The member reports the damage, and the new owner leaves the tail out only if every other member vouches that it never had it | Built first. A review found that a member on an old image vouches too, so two lost disks would drop an acknowledged write where the shard used to refuse. |
| The same, but a restarted member counts only after a `tercet salvage` that says what it risks | Chosen. The seed's own case needs that command, as one member had restarted. `models/epoch.pml` finds the loss without the others' word. |

The first seal can't know of damage that nobody has read yet. A new proposal every few seconds would find it, but every party remembers
every proposal, so a long wait would grow without bound. The owner instead repeats the seals of its own proposal, and gives up only if the
end has moved. That also cured a case that no seed had reported: the tail's only holder dies after its seal, and is no member of the new epoch.

## Three in 70,000 at 602dbab

None gave a wrong answer.

- **Seed 4051646 lost files.** A merge node died and was removed 60 ms later, on a report from before it had taken its first files. The
  other copy was on a failing disk. A running node must now send two more reports after it seems drained; a dead one is removed only once
  its shards are copied.
- **Seed 4044685 needed a salvage** after two wipes, the first made good before the second. The guess that the generator had exceeded
  the copies was wrong. etcd had gone back to before the first wipe, and a new leader, which could not hear that node, named its dead
  process as a witness. So the epoch began with a party that could never vouch. With the faults narrowed to
  `wipe,etcd-old,split-forget,kill,split,flap,ambush` for 20 s, 3 of 2,000 seeds showed it, one with a member in that place; after the fix,
  none did. A party must now have reported to the leader (`StaleMerger.*`, `StaleBackup.*`). Replacing the unheard merger would copy all its
  files after every slow start, and letting a disk vouch for any process that the leader knew would let an old image vouch.
- **Seed 4032769 had no leader.** A creation was cut short before any node had its id, etcd forgot it, and the cluster was created again.
  Then etcd was restored to the first attempt, which the controller refused as another cluster's. An etcd with no active shard now counts
  as empty (`LateCreation.AnEtcdFromAFalseStartIsRebuiltLikeAnEmptyOne`).

## One in 100,000 at 01a5d6f

Seeds 8,000,001 to 8,100,000 had no loss and no wrong answer. In seed 8008435 etcd was emptied 60 ms after the cluster was created, and only a node that joined
just then was given the cluster's id. The other controller took over, had its `--expected-nodes` 56 ms before that node found it, and created a second cluster.
The node, which held no data, stopped and said why.

| Option | Why, or why not |
|---|---|
| The leader remembers the cluster before it sends any map | The other controller would still not know. |
| A node with no data may change clusters | It would cure every case, but gives up the guard against a wrong `--control`. |
| A leader that knows of an earlier term waits the full 2 s before it creates | Chosen (`LateCreation.ASuccessorDoesNotHurryPastTheOnlyNodeThatHasTheId`). A node that is cut off for longer still stops, and its folder must be emptied. |

The first version passed its script and not the seed: that controller had only lost the race for the election key, and never seen the leader.
With the fix, at efb2651, seeds 8,100,001 to 8,150,000 had no failure.

## After versions, zones and the shorter epoch change

- **One seed in 100 had no verdict,** once a key on which the checker gave up counted as a failure. All were right histories. See [the checker](history-checker.md#uncertain-writes).
- **Nearly every seed crashed** at 5b3ca20, though each of two changes had passed alone. One moved a member of `Leader` further down, and the other initialised a new member from it.
  Git merged them without a conflict, and the compiler did not warn.
- **Seed 11004273 at 18bfa79 was healthy, with no backup listed for a shard.** So was 11006992 at 4c52b9f. An owner that stays can now report that it serves, with its readers, while its epoch is still a proposal.
  The controller took later reports with the same readers for no news, and never published them. It now compares with the readers that it has taken (`Shard.ReadersAreNews*`).
- **Seed 12000343 at 18bfa79, with the faults narrowed to etcd and membership, was healthy and answered no scan across shards.** A proposal that etcd then forgot had sealed the members
  of an idle shard. A scan used to confirm each epoch with a message that drew their refusal. The roll call that replaced it only leaves the epoch out, so the owner never learned. After a failed
  roll call it now asks its members itself (`Rollback.ARollCallShows*`).
- **Seed 42 at fea5ff0 needed a salvage** after a zone was destroyed, and seed 11011638 at ff9f8d3 ended the same way. In the first, a partition took a third zone away in the half second before the leader
  noticed the loss, so it proposed an epoch with two parties in the destroyed zone. Then the owner restarted, and nobody could say that this epoch had never opened. That is two lost disks of three, and the shard
  is right to refuse. The generator had checked for such placements only before the loss. Restarting the controllers with the zone avoided the case, but then no seed had a leader that outlives a destroyed zone. So the
  simulated operator now salvages such a shard, and the checker still allows no loss.
- **Seed 10036195 at 3112d1f had no backup to read from.** The drain of its only backup had begun, etcd forgot it, the repeated removal was refused, and etcd went back again, to where the drain had begun.
  The cluster finished the drain and status said `draining`, which is right. The read-back had expected that node to serve, and now leaves out one that status lists as draining.

Over 55,000 seeds from 10,010,000 and from 11,000,000 ran on eight successive commits, from f016dcc to 3ff172a, so not all on the last. None showed a loss or a wrong answer, or lacked a verdict. The four that failed are above.

With all those fixes, at 699104d, the 50,000 new seeds from 20,000,000 to 20,049,999 had no failure.

## A quarantine that the checker did not expect

Of seeds 1 to 1,300, run on three successive commits, one failed: seed 462 at 5583cf3d. A gateway refused one write as a possible repeat, and did not send it. Nothing was lost.
The key's only recent writer had read `-UNCERTAIN` for it and `-CLUSTERDOWN` for its next request, and had closed four seconds before.
We infer that this was the connection that the gateway saw close in order during a hand-over, with every request answered, but with no proof that the last reply was read.
Later commits redraw the seed, so its passing there shows nothing.

**The gateway was wrong, and 1ca7ab65 had already fixed it** on another branch: [the probes of a hand-over counted as replies that the client was owed](every-start-asks.md).
We replayed the seed at 5583cf3d. Exactly one client hung up during such probes, and its keys were quarantined 1.5 s later. With that commit's change applied only to that client, and only from that moment,
the earlier hang-ups and quarantines stay the same, that quarantine is gone, and the seed passes. The test is `GatewayInDoubt.AClientThatClosesDuringTheProbesOfAHandOverIsOwedNothing`.
