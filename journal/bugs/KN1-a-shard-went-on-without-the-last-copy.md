# KN1. A shard went on without the member that had the last copy of a write

Area: log. Kind: bug. State: fixed.

**Found by** a model acting as tester, who turned the admissions of [D7](D7-a-blanked-last-write.md) and [D8](D8-an-old-image-and-a-lost-disk.md) into a run on real processes. The weakened promise was listed as V3.

**How it showed.** The power failed, and an owner and its backup outlasted the other machines by 3 s. The backup returned on an earlier image, and the owner was late. After 49 s all 100 keys read old, and stayed so when the owner came back whole.

**Cause.** Release 0.4.0 [let a shard go on](../absent-member.md) after 45 s if peers had *some* mark of the two other members, and none beyond their logs. But a mark is a lower bound. A peer that stopped first has an old one, and so confirms any later image.
The timer added nothing to that. Four tests had shown the loss, and were given a pause of 2 ms in place of a fix.

**Fix.** One rule: a shard opens unaided only if every commit survives the rollback of any one restarted member, which is `IsFenced`. Otherwise it waits, and status names `tercet salvage` and what that assumes. The old behaviour takes the cluster's setting `trust_disks`.
Both the owner and the leader check it, so a shard waits during an upgrade as soon as either is new.

A second path let marks permit an opening: every member answers, marks show one image, and the two others are "confirmed". We nearly kept it, since without marks that shard would have opened anyway. But one image that shows makes a second likelier,
and the ordinary epoch that followed would have cut a true disk's tail with no alarm. So a shown image now counts as a lost disk.

| Not chosen | Why |
|---|---|
| Counting a mark only if its keeper was in touch until the stop | It narrows the window to the last write, which is the one that is lost. |
| Storing a mark on a third machine before each acknowledgement | Every commit would wait for a second round of syncs, and a shard with one member down could not commit. |

**Tests.** `AbsentMemberByDefault.*`, `AbsentMember.IsAwaitedOnceTheSettingIsTakenBack`, `LastCopyOfAWrite.*` and `Removal.AnEpochChangeStillWaitsForADeadMember`, with no pause and for five minutes; `NO_WAIT_BY_DEFAULT` in `models/absent.pml`.
`models/check` finds no error in that model, in 56,425,482 states, and one without each of its eleven rules.

Two tests asked for more than any rule can give, which 50 shifted seeds showed. One put all three members back on images at the instant of the reply, and failed 17 times. One ran a plain salvage over a write that was blanked at once, and failed 4 times.
In those runs no trace of the write was left anywhere. Both cases are now expected failures, under D8 and D7.

**Cost.** After a power cut, each shard that has a member on a machine that stays away, or returns empty, serves nothing until an operator acts. With one write node of three away that was 44 of 64 shards. No format changed, and no write is slower.
