# A lagging backup showed a key that had expired

Area: time. Kind: bug. State: fixed.

**Found by** the sweep, in one seed of 3,800, before any release. **Fixed.**

**How it showed.** One scan found a key expired. A scan on a backup then showed its value, beside a write that was sent after the first scan had ended.

**Cause.** A backup that falls behind skips the log that the deep levels cover, and with it the stamps of the time. It learns that time from its own tree, once the files have arrived.
New reads are redirected until then. One that was already waiting for its position was not: it took its rows from another holder's tree, and aged them by the old time.

Usually such a read meets the overdue row, has the owner log the time, and is repeated, which hides the fault. Here the backup skipped that stamp too, and a repeated read is believed.
Our first guess was that a new manifest lowers the top's time, but `SetBeneath` already guards against that. A log line for each read whose floor lay above its tree showed the two attempts.

**Fix.** `Applier::Pin` on a backup fails while the top's floor is above the tree. The read is tried again, and then redirected.

**Test.** `Script.ABackupThatSkipsLogWhileAReadWaitsDoesNotAnswerByItsOldTime`. It makes one skip, so without the fix it shows a read that is answered in that state, and not the wrong value.
