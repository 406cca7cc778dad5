# A torn end of the log, or a damaged one

Area: log. Kind: decision. State: current.

**Problem.** Two members acknowledged a write while the third was down. One lost power, and a bit flipped in its last chunk; the other's disk was wiped. The old
value came back and status was healthy. A chunk had one checksum, and a bad last chunk had to count as torn, or every power cut would have needed an operator.
`LastCopyOfAWrite` replays that.

Only the chosen options were built.

| Option | Why, or why not |
|---|---|
| Count every bad last chunk as damage | After a blackout most nodes would stop vouching, and the shards would need a salvage that may lose writes. |
| Sync a chunk, then a commit mark | Twice the syncs on the path of every write. |
| Fill files with stamped sectors ahead of use, so that zeros are damage too | Twice the bytes whenever the log grows, which is in a surge. |
| A table of sector checksums in the chunk's header | A sector that fails it may be old (torn) or damaged: the same question again. |
| A stamp in each sector that stands on its own | Chosen. An old sector passes its own checksum, and a damaged one passes none. It costs 8 bytes in 512, and replaces the chunk's checksum. |
| A stamp of 4 bytes, with the segment folded into the checksum | A flipped bit would pass for an earlier life of the file once in 2^32 / segments, and that grows with age. |
| How far each segment must reach, in the list of segments, once a second | Chosen as well. Stamps can't show a cut-off or zeroed end, nor a write that the disk forgot. An empty closing chunk would be lost together with the end that it guards. |

What is left: whole sectors of the last chunk are blanked or forgotten, and the node stops within a second of writing it. No reader can tell that from a power cut.

**The same fault elsewhere.** A memory record that had a right checksum and did not decode was skipped. So were open and install records, at the seal, where the node then
vouched for an empty log. All three now count as damage at the start. Refusing to start was the other choice, but formats have versions for that, and damage heals by itself.

**Found on the way.**
- A value could hold a forged chunk header on a block boundary, which a scan past a torn chunk would have believed. The stamp now marks a chunk's first sector.
- A reused file must have no unstamped garbage, or a later torn write would look damaged. Files of version 1 are therefore removed, never reused.
- The simulator let a direct write stop in the middle of a sector on a full disk, which no disk does.

**Checks.** `epoch.pml` now lets a wipe and a damaged tail strike together, and `rollback.pml` lets a node lose its memory of who sealed it. With `NO_NOTICE_OF_DAMAGE` each gives a
counterexample. Random runs allow one loss only, under which neither fault shows in an answer. So `damage-tail` checks that the start notices, and every run checks that no start finds damage on a sound disk.
