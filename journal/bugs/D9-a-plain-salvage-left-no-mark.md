# D9. After a plain salvage over an old image, the last copy was deleted

Area: log. Kind: bug. State: fixed.

**Found by** a model testing for lost data.

**How it showed.** A standby returned on an old image while the owner stayed away. `tercet salvage` said "Nothing is given up", and 200 keys read old. The owner returned, set nothing aside, and reused the segments that held the only copy.

**Cause.** Only a salvage that accepted a loss left a mark. One that waived a silent party opened an ordinary epoch, though it gives up writes whenever its assumption is false, and nobody can tell when that is.

**Fix.** Every salvage leaps and leaves the mark (`log/recovery/salvage_mark.cc`), as in [O1](O1-old-nodes-outranked-a-salvage.md). The command's heading names the assumption.

Marking alone would have made every late holder set aside whole shards after a harmless salvage, and refuse reads until it had heard of it. So the manifest also names the versions that such a salvage kept, and their trees and files are treated as before.

**Test.** `OldImages.AnOwnerThatReturnsSetsAsideWhatTheSalvageDropped`.

**Cost.** After a harmless salvage, nodes may set aside log records and staged files that nobody needs, which an operator must delete; and running tops are rebuilt from the log. Neither was measured.
