# RD2. A page of 380 bytes was refused as over 64 MiB

Area: scans. Kind: bug. State: fixed.

**Found by** a model acting as tester. `PREFIX fw: LIMIT 20` failed one time in four when large values followed the page.

**Cause.** A scan asks a sample of the shards how far its page reaches. If the page's own shard was not among them, their first keys all lay past it, and their size was taken for the reply's.

**Fix.** A sample only narrows the range. The rows that are fetched decide.

**Cost.** A page that really is too large may be read up to 64 MiB before it is refused.

**Test.** `Scan.ServesASmallPageThoughHugeValuesFollowIt`.

**Run again.** The finder's script, on real processes, shows the bug at 72d5279e and not at ce4ff52a.
