# R5. A changed byte in a log of 0.1.0 passed for a torn write

Area: log. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and shown on real processes by one testing the core.

**How it showed.** 0.1.0 acknowledged a `SET` and was stopped. One byte of the backup's copy changed, and the owner's disk was lost. After the upgrade `GET` gave the old value.

**Cause.** Chunks of version 1 have one checksum and no stamps, and the reader skipped a bad last one.

**Fix.** If the place after the last good chunk has a header that was meant for it, with at most one field wrong, that chunk is damage unless one of its sectors is blank or missing.
Even then the log no longer counts as [whole](D7-a-blanked-last-write.md), so it can't stand in for a lost disk.

**Test.** `LogEnd.ABadLastChunkOfVersionOneIsDamageUnlessASectorOfItIsMissing` flips a bit in each of 1,500 bytes.

**Cost.** A write of 0.1.0 that a power cut tore in a reused file has old bytes where the new are missing, and counts as damage. Stopping 0.1.0 in order before the upgrade avoids that.
