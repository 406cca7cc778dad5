# OT4: An expired row of a CSV file deletes the live key

Area: tools. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** A file with an `expires_at_ms` in the past was imported. It deleted all 100 live keys, with exit code 0, though the manual says that CSV can't delete.

**Cause.** `Importer::Add` sends the past deadline for any source, and that deletes.

**A fix, not yet tried.** Skip and count such rows of a CSV file.

**Test.** `test_an_expired_row_of_a_csv_file_deletes_nothing` in `tests/known/test_tools.py`.
