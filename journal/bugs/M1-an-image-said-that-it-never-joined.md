# M1. A shard went on by itself on the word of an image that it had never joined an epoch

Area: log. Kind: bug. State: fixed.

**Found by** a model reading the rule for [an absent member](../absent-member.md), and then shown in the simulator. No release had it.

**How it showed.** An owner activated an epoch with a new member, and the controller died before it heard of that. The third member died just after it had joined. The owner and the new member took a write.
Ten seconds later the power failed. The owner and the merge node stayed away, and the new member returned on an earlier image. After 45 s the shard served the old value.

**Cause.** A member of a proposal that it never joined needed no mark, since it may have been named just before the stop. But "never joined" was that member's own word, which is just what an image says.
The merge node had the mark that showed the image, and nobody missed its answer. Had it been up, it would have been asked only about the parties of the epoch before.

**Fix.** The holders of each later proposal are asked about its parties too. A party with no mark is believed only if every member and holder of that epoch has answered, but for those on the absent machine, and each has kept its file of marks.

| Rule, with stops spread over up to 3 s | Seeds of 240 in which a shard still waits | Chosen |
|---|---|---|
| A member that stopped in order needs a mark | 0 | Yes. No image after an orderly stop was found to lose a write, but the exemption gained nothing |
| A witness always needs one | 1 | No |
| A member that never joined always needs one | 3 | No. Each seed has only 16 shards, so a large fleet would wait after most power cuts |
| These two need one, or else every keeper's answer | 0, and 0 of 600 | Yes |

**Test.** `UnrecordedEpoch.IsNotTakenForUnopenedOnTheWordOfAnImageWhosePeersAreAbsent` and `AbsentMember.IsAwaitedBesideAMemberThatStoppedInOrderAndHasNoMark`.
`models/absent.pml` has the old rule as `NO_NEED_OF_EVERY_KEEPER`.

**What is left.** A keeper that was down or cut off when the write was made answers, and knows nothing. That is the [stated assumption](../details/log.md#going-on-without-a-member), as with a mark that is old.
