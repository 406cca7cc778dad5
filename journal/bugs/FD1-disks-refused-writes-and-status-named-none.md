# FD1. Writes were refused for full disks, and status named no disk

Area: storage. Kind: bug. State: fixed.

**Found by** `test_cluster_with_full_merge_disks_deletes_its_way_out`, which failed once in CI and passed ten times
alone. Ten copies at a time on a busy machine failed in 5 runs of 40.

**How it showed.** Clients got "the disks for the deep files are full", but status listed no trouble, and said that
debt builds up "though the merge nodes have room".

**Wrong guess.** We first suspected the new judge of slow nodes, which had just been rewritten. It had no part.

**Cause.** Two parties decided whether a disk is full. An owner refused a write that had waited for room until its
timeout. A holder counted as full only after 1.5 s with no room at all. Under steady overwrites, merges freed up to
1.5 MB again and again, which reset the holder's wait, while other writes took that room first.

**Fix.** An owner says in its next question about room that it has refused a write. A holder that hears so judges
itself as one that is already full does: it is full while it is within a log segment of its line. All 40 runs then named
the disk within 0.6 s. `ADiskCountsAsFullOnceAWriteIsRefusedThoughRoomKeepsComingBack` fails without the change.
