# OT4: A row of CSV that has expired deletes the live key

Area: tools. Kind: bug. State: fixed.

**Found by** a tester (a model), in release 0.6.0.

**How it shows.** Last week's CSV file is loaded again, and its `expires_at_ms` have passed. 100 of 100 live keys were deleted, though the manual says that CSV can't delete. The warning spoke only of the rows.

**Cause.** `IMPORT` with a deadline that has passed replaces the value and then expires it.

**Fix.** Such a row of CSV is sent with the rule `MISSING`, so it leaves a key that exists. It is still sent, since `--done` counts rows, and the next run's clock could count others. For JSON, where the deletion is right, the warning now names it.

**Test.** `test_a_row_that_has_expired_deletes_its_key_only_from_json`.
