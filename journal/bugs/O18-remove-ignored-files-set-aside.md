# O18. `remove` called a folder unneeded whose `set-aside/` was the only copy

Area: control. Kind: bug. State: fixed.

Found by a model testing the operator's tools.

**How it showed.** A merge node returned after an accepted loss, and set aside the only copy of 2,000 keys. `remove` said that its folder was no longer needed.

**Cause.** The desk never read `set_aside_files`.

**Fix.** `remove` refuses a running node with such files, and says to move or delete them. The count is refreshed only every 2 s, and files are set aside
at the very moment when the node gives up its last shard. So a node now reports that it keeps nothing only after a count that began when it kept nothing.

A node that is down is not refused on its last report, since it could never take that back. `remove` knows nothing of such a node's `set-aside/`.

**Test.** `Removal.ANodeWithFilesSetAsideIsNotLetGo` asks 100 ms after the node has returned, before it has set anything aside.

**Cost.** A removal takes up to one more report, which is half a second.
