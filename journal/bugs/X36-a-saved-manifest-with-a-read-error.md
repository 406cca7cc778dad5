# X36. A saved manifest with a read error at a start was taken for lost

Area: storage. Kind: bug. State: fixed.

**Found by** the model that fixed [X23](X23-read-errors-at-a-start-deleted-the-log.md), as the same mistake elsewhere.

**How it showed**, in the simulator. A holder that started while reads of `manifests/` failed went on without its manifests. It then knew nothing of them for a salvage, nor as [a witness against old images](D8-an-old-image-and-a-lost-disk.md).

**Cause.** One failed read was taken for wrong bytes, and a failed listing for an empty folder.

**Fix.** X23's rule now has one home, `FindBadParts`, and serves both the blocks of a segment and these files. A file is lost only if it fails eight times in a row while the disk reads another, past the page cache.
If the disk reads none, or can't list the folder, the start fails and says why.

**Tests.** `UnreadableManifests.*`. The first two fail without the fix, and the third shows that one bad file needs no operator.

**Cost.** None on a sound disk. A holder whose only saved manifest stays unreadable does not start until someone moves that file away. The cluster goes on without it.
