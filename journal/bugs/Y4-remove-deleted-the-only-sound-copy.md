# Y4. `tercet remove` deleted the only sound copy

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the copies of deep files.

**How it showed.** The value files of the merge node and of one backup had rotted. `tercet remove` of the other backup exited with 0 and deleted its files, and 319 to 373 of 400 keys were unreadable.

**Cause.** A steward released former holders once the present ones were whole, and whole meant only that no damage had been noticed. Any move of a shard had the same hole.

**Fix.** A holder starts an audit (`deep/scrub/audit.h`) when an epoch's manifest lists a source that has newly ceased to be a holder. It reads from the disk each file that it already had, repairs the bad ones while the former holder still serves them, and
reports `unverified` until nothing is left. The steward keeps former holders among the sources until no holder says so. No new request was needed, since the holder sees both lists in each `Publish`.

Two details keep the release from starving. An audit goes on through a change of epoch that adds no former holder. And it covers only the files that were there at its start, since the later ones were checked as they arrived.
A lack of descriptors neither passes nor fails a file: it is tried again.

**Test.** `Scrubbing.AFormerHolderGoesOnlyAfterTheOthersAreVerified`, `Scrubbing.ChangesOfEpochDoNotStartTheVerifyingAgain`, `Scrubbing.ALackOfDescriptorsNeitherCondemnsNorVerifies`.

**Cost.** Whenever a shard's holders change, each that stays reads its copy once, at `copy_bytes_per_second` or 4 MiB/s if that is more, and backs off like a copy. That runs beside the new holder's copy, so a move takes little longer,
but a `remove` with nothing to copy now waits for it. Not measured. `HolderState` has one more field, and a holder of 0.2.0 counts as verified, so the protection is whole only once all are upgraded.
