# D4. Deep files that were removed under a running node were never missed

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing for lost data.

**How it showed.** A backup's deep files were unlinked. Six scrub rounds later status said `Healthy`, with an empty folder. After a restart of the backup and the loss of the merge node's disk,
all 400 keys were unreadable.

**Cause.** Each new file leaves its descriptor in a cache, and the scrub read through that. The check for a vanished file ran only at an open.

**Fix.** Each verification [opens the path](D3-the-scrub-read-the-page-cache.md), and compares the size that it finds there, so a file that has grown is damage too. A writer makes `deep/` again
if the folder itself is gone. Each round also writes each shard's saved manifest again, which repairs one that has vanished or rotted without a second kind of check.

**Test.** `Scrubbing.FindsFilesAndManifestsThatWereRemovedWhileOpen`, `Scrubbing.FindsAFileThatHasGrown`.

**Cost.** One open for each file, and one small write for each shard, in each round.

**A vanished `node/identity`** is not written again by the scrub, on purpose. Whatever removed it may have removed the log as well, and a restored list would vouch for that log.
Without the file the node starts as a blank one, which is the safe side. Until 0.4.0 nobody was told before that restart. [`tercet verify`](../verify.md) now fails and names the file.
