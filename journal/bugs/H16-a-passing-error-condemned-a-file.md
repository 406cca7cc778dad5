# H16. A passing read error marked a sound file damaged for good

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing outages of the tree.

**How it showed.** All holders' disks gave EIO for the time of one `GET`, which tried each of them and so marked every copy. After 30 s of sound disks, 52 of 200 reads still got `-CLUSTERDOWN`, and status offered a salvage that would drop a sound run.

**Cause.** One flag stood for a bad checksum and for a failed call alike. Nothing cleared it, and the scrub skipped such files.

**Fix.** A file is sound, doubted or damaged. An error of the disk, at a read, an open or the start, makes it doubted. It then counts as no copy and is pulled, as before, but `deep/scrub/doubts` also reads it again after a second, and from then on
for half of the time at most. The right hash ends the doubt, and drops what has arrived of the replacement. Wrong bytes and a wrong size are damage.

**Test.** `Scrubbing.APassingReadErrorOnEveryCopyNeedsNoOperator`, `Scrubbing.APassingErrorAtTheStartCondemnsNoFile`.

**Cost.** While a file is in doubt, a look through the node's list of files each second.

**Not chosen.** Letting the right hash clear every mark. A file that was made wrong has the right hash everywhere, so it would swing between sound and damaged, and a salvage could never drop it.
Reading again only once the pull has failed: a former holder pulls nothing, and may have the last copy.

**Salvage.** A holder goes on listing a doubted file to a salvage until 30 verifications in a row have failed, which takes half a minute at least. Listing it for good would let one bad sector keep a shard stuck for ever
(`Scrubbing.ASalvageCountsOnADoubtedFileUntilItsErrorHasLasted`). So an operator who accepts a loss during a longer error still has the file counted as missing.
