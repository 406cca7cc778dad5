# H26. A node with no byte free could not start

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the log and the control plane.

**How it showed** in 0.2.0. After a power cut, one of two backups had a completely full disk, and exited because it
could not write `node/identity.new`. Half the shards waited for it.

**Cause.** A start must write a new file, and a seal needs a write to the log. The room kept for them was only a threshold, which other programs do not know of.

**Fix.** Each node holds real room: 16 files in `reserve/` (`runtime/reserve`). They are files, and not one that is cut shorter, so that each also gives back an inode.
The identity and the list of segments borrow one and put it back. The log uses them up, and takes most of each piece's room at once, before whatever filled the disk gets it.

The log can't tell a seal from the clients' writes in the same chunk, and those would use the whole reserve in the second before the cluster knows. So a process
may draw only half of what it has found. A node that fills up under load and then loses power still has 8 pieces, then 4, then 2.

**A second bug.** On a full disk, the list of segments was written over in place. From about 80 segments on it is longer than a sector, so a power cut could tear it. That counts as damage, and
on every member at once it would have taken an accepted loss. The list is now always replaced whole, and the overwriting is gone.

**Test.** `OneOfEachRole.NodesWithNoByteFreeStartAndServeReadsAfterEachPowerCut`; `SegmentList.APowerCutWithAFullDiskLeavesTheOldListOrTheNew`.

**Cost.** Up to 16 MiB of each disk, and 17 syncs in the background at a first start. Release 0.2.0 ignores the folder.

**Each start used a piece up,** though the log was no longer for it: the last start's segment was removed, and the other program took that room. The tenth start in a row served nothing. Now a removed segment's room goes straight to a missing piece,
and the log takes seven eighths of a piece at least. Test: `KeptRoom.NodesWithNoByteFreeServeAfterTwentyPowerCuts`.

**The reserve leaked while the node ran.** Each read of a key that had just expired logs the time. With ten a second, and another program taking every free block, such reads failed for good after 110 s. The log left an eighth of *every* piece for small files, and a removed segment
gave its room to only one missing piece. Now only a process's first piece leaves anything, and a segment refills as many as it can. With only the second change it lasted 425 s. With both, the node had the same 576 KiB after 5,000 keys. Test: `KeptRoom.KeysGoOnExpiringWithNoByteFree`.
Its other program takes whole blocks, as on a real disk. One that takes single bytes, as in the two figures above, still wins after 490 s.

**What is left.** Each start still loses what it leaves for small files. An only write node whose disk gives nothing back can't log the time, so it refuses to read a key that has expired.
To answer "gone" with no record would let the key return under a clock that is set back. `test_an_expired_key_can_be_read_with_no_byte_free` is expected to fail. Keeping the open segment allocated 1 MiB ahead (`journal/patches/log-allocated-ahead.patch`) served not one such read, probably because a full node closes that segment as sparse, and can begin no other.
A folder of an older release has no reserve until it has once run with room.
On a file system that keeps removed files in snapshots, the reserve frees nothing.
