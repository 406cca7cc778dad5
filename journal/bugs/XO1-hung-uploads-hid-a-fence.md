# XO1: Hung uploads hid a fence from a source

Area: archive. Kind: bug. State: fixed.

**Found by** a model that read the code, and then reproduced. **Fixed.**

**How it showed.** An S3 server refused the parts of a large file, and left the requests to abort those uploads unanswered. After a minute, the source no longer archived, and went on taking writes though the place had a fence and could be listed.

**Cause.** A backup has one call of each kind under way, except those that drop an upload. It began another upload each second, so the aborts took all 16 threads of the archive's pool. The backup that stood in did the same.

**Fix.** No upload begins while one is being dropped. So a run of the archive never had more than 10 calls under way. Uploads have since got [up to 16 streams](../archive-at-size.md), and the pool 48 threads.

**Other ways.** A pool for the looks alone would have left the log unshipped.

**Cost.** A backup copies no base while an abort hangs, which in S3 is at most 80 s. Status keeps the upload's error meanwhile.

**What is left.** Calls of earlier runs that hang for ever, as in a dead mount, keep their threads until the backup restarts. It takes several such runs to fill the pool. That was not tried.

**Test.** `test_uploads_that_hang_as_they_are_given_up_do_not_pile_up_and_hide_a_fence`. With the program of bcb0746b it fails on the count of hung calls, and with its wait raised to 58 s, on the fence, with 32 of them. The fix passes both.
