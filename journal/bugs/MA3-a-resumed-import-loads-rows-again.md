# MA3: An import that is resumed loads acknowledged rows again

**Found by** a model acting as tester of the fix of [JO1](JO1-an-import-sent-acknowledged-rows-again.md). It is older than that. **Open,** and no fix has been tried.

**How it shows.** Some shards are away for over a minute, so the import fails and names a line for `--from-line`. Going on from there rolled back 44 of 44 keys that clients had changed.

**Cause.** That is the first row that is not done, and up to 16,383 later ones may be. The message now counts them, and says what loading them again does.

**To try.** Give the next command the set of lines that are done.

**Test.** `test_an_import_that_goes_on_as_advised_sends_no_acknowledged_row_again` shows it.
