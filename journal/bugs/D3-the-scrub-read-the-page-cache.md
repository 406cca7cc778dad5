# D3. The scrub of deep files read the page cache, and not the disk

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing for lost data.

**How it showed.** A backup's folder lay on a loop device, and one byte of each deep file was changed in the backing file. Six rounds of the scrub passed 64 files and repaired none.
Then the backup lost its cache and the merge node its disk, and all 400 keys were unreadable.

**Cause.** `LocalFile::Verifier` used the same buffered descriptor as reads. A file that is read often, or was written lately, was compared with the kernel's memory of it.

**Fix.** A verification opens the file by its path with the new `OpenMode::kUncached`, which is `O_DIRECT` behind a buffer that takes any offset and size. The same change fixes
[D4](D4-removed-files-were-never-missed.md) and the scrub's half of [H24](H24-a-file-that-could-not-be-opened.md). A file system with no direct reads has its cache dropped instead.

**Test.** `Scrubbing.FindsDamageUnderThePageCache`, on the simulator's damage that only an uncached read or a power cut reveals; `DataFolder.UncachedReadsTakeAnyOffsetAndSize`.

**Cost.** Every scrubbed byte now comes from the disk, and none pushes another out of the page cache. Not measured.

**Not chosen.** Dropping the cache before a buffered read: a busy page comes back in between, and the file's readers all miss afterwards.
