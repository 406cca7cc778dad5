# D7. A blanked last write and a lost disk brought an old value back

Area: log. Kind: bug. State: fixed in part.

**Found by** a model testing for lost data.

**How it showed.** Two members acknowledged a `SET` while the third stalled, and all three were killed. One returned empty. On the other, one sector of that write read as zeros.
`GET` gave the old value with no refusal. The manual listed this as an assumption.

**Cause.** An epoch counted as fenced once every party had answered and all but one vouched. With one disk lost, that rests a record on the word of a single restarted node, and a
blank sector looks exactly like a write that a power cut tore.

**Fix.** `HasEveryCommit` in `src/log/protocol/succession.cc`: of each two members that may have committed a record, both must vouch, or one must *know* that its log is whole. A member knows that if it never
restarted, or if its process stopped in order. For the latter, SIGTERM now closes the log, saves its exact end in `node/segments`, and then adds the process to `finished` in
`node/identity`. Otherwise the shard waits, and status says what a salvage would assume.

**Tests.** `LastCopyOfAWrite.StopsTheShardIfTheDiskHasBlankedIt`, `Succession.BesideALostDiskEachOtherMemberMustKnowThatItsLogIsWhole`, `LogEnd.AClosedLogHasItsExactEndOnRecord`, and
`NO_DOUBT_OF_RESTARTED` in `models/epoch.pml`.

**Cost.** A power cut that also takes one disk now needs `tercet salvage`, and so does a lost disk just as another member crashes. A running cluster, or one that was stopped in order, needs none.
A stop takes two more small syncs, for at most 300 ms. The two new fields mean "as before" when they are empty.

**What was weighed and dropped.** Both were only reasoned about.

| Idea | Why not |
|---|---|
| Stop vouching only when a start sees a torn tail | A small write is one sector. Blanked, it leaves nothing to see. |
| A write position that the leader and the peers remember | In this case the only peer that knew has lost its disk, and the leader hears twice a second. It would have kept a power cut with a lost disk automatic, at the price of leaving this bug in for the last half second, and wholly after a power cut of the controllers. |

A record that is on two disks, of which one is gone, can't be shown to be on the other by anything but that disk. So the choice is between an operator and a guess.

**The second step.** A plain salvage here still lost the write, and logs of release 0.1.0 counted as stopped in order. [D8](D8-an-old-image-and-a-lost-disk.md) describes the remembered position that now makes such a salvage refuse.
The exception for 0.1.0 is gone, since an image of one of its running nodes looks just like a stopped one (`FirstRelease.ItsLogsStandInForALostDiskOnlyOnTheOperatorsWord`). So a disk that is lost during that upgrade takes a plain salvage.

**The third step.** A blanked write that nobody else knew of was still lost by a plain salvage. This page held a proof that no rule could do better: a power cut a moment sooner leaves the same bytes.
That assumed that a write leaves one trace on its disk. Each sync now leaves a second, the [end mark](../absent-member.md#the-end-mark), and a log that ends before it is damaged. The write is still gone,
but the shard says so and needs `--accept-loss`. Peers' [marks](D8-an-old-image-and-a-lost-disk.md#marks) show the same from another disk.

**Tests.** `LogEnd.WithEndMarksABlankedLastWriteIsDamageAsSoonAsItIsSynced`, `AbsentMember.IsAwaitedBesideABlankedWriteThatNoPeerHeardOf`, `LastCopyOfAWrite.StopsTheShardIfTheDiskHasBlankedIt`, and `NO_END_MARK` in `models/absent.pml`.

**What is left.** The power fails before the end mark has reached the disk, which takes about 32 to 64 ms after the last write, the disk blanks that write, its other copy is lost, and no peer has stored a later mark.
A sync of the mark before each acknowledgement would close that, and double the time of every commit.

**The fourth step.** Release 0.4.0 lost that write with no order, after 45 s. The shard now [waits](KN1-a-shard-went-on-without-the-last-copy.md). A plain salvage still loses it, and says that it assumes otherwise:
`KnownLog.APlainSalvageFollowsAWriteThatWasBlankedWithItsEndMark` is expected to fail. A synced end mark would not close that either, since the disk that drops one synced sector may drop both.

**Why that has no fix.** In one run the write is acknowledged, one of its disks is lost, and the other drops it with every trace. In another the power fails just before the write, and the same disk is lost. Every disk that is left has the same bytes in both, however many traces a write leaves on its own two.
A trace on a third machine before each acknowledgement would tell them apart. But writes must go on while the third member is down, as it is in this test, and on two machines.
The shard refuses in both runs. The plain salvage is the operator's word that it is the second, and a salvage that refused here too would refuse after every power cut with a lost disk.
