# MA3: An import that is resumed loads acknowledged rows again

Area: tools. Kind: bug. State: fixed.

**Found by** a model acting as tester of the fix of [JO1](JO1-an-import-sent-acknowledged-rows-again.md). It is older than that. **Fixed.**

**How it shows.** Some shards are away for over a minute, so the import fails and names a line for `--from-line`. Going on from there rolled back 44 of 44 keys that clients had changed.

**Cause.** That is the first row that is not done, and up to 16,383 later ones may be.

**Fix.** The message also gives `--done`, with one bit for each later row, and the next run passes over those. That is at most 4,096 digits. A bit for each line would have had no bound with `--slots`, or with values of many lines.

**What is left.** An import that is killed prints nothing, and a row with no reply may have run. No program can know those rows without receipts that outlive it.

**Test.** `test_an_import_that_goes_on_as_advised_sends_no_acknowledged_row_again`, which was an expected failure first.
