# Y3. A backup with no files counted as a copy

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing reads and repairs.

**How it showed.** One backup was cut from the other holders while 400 keys were handed over. It had 0 bytes, and status said `4 fully copied`. When the other backup died, only half the shards counted as `single_copy`.

**Cause.** A holder stayed "whole" once it had held its epoch's first manifest, here an empty one. That is the right rule for releasing former holders, and status borrowed it.

**Fix.** The owner notes, for each holder, the installs that committed without its sync, and forgets them when the holder reports a tree that new. One with such a miss is trailing, and after 5 s lacking;
see [the one count of copies](D2-healthy-with-a-holder-down.md). The rule for releases is unchanged. Demanding the newest manifest was considered and dropped: even the merge node, which made the files, reports it only a round trip after each install.

**Test.** `ThreeHolders.OneThatCannotGetNewFilesIsNoCopy`, `ThreeHolders.OneThatTrailsCountsOnlyWhileTheOthersAreUp`.

**Cost.** A backup that stays over 5 s behind, as in an overload, now makes the cluster not `healthy`. Speed was not measured.
