# TL1. An old process read behind the new one's writes

Area: gateway. Kind: bug. State: fixed.

**Found by** a model acting as tester. **Fixed.**

**How it showed.** After a reload, a stop and a start, over 400 of 500 local reads on an old TLS connection missed the last write.

**Cause.** The table of positions was handed on only by a running predecessor.

**Fix.** It lies in a file of `--data`, which is emptied when no process has it.

**Cost.** 256 KiB there.

**Test.** `test_an_old_process_reads_the_writes_of_one_that_was_handed_nothing`.
