# XO2: An export that was cut before its first mark passed for whole

Area: tools. Kind: bug. State: fixed.

**Found by** a model that read the code, and then reproduced. **Fixed.**

**How it showed.** An export was cut at each of its bytes. The import succeeded for the empty file, which `export --out - | import -` gets when the export fails early, and for the four cuts between the first object and the end of its mark. It also succeeded for an export that lacked its first line.

**Cause.** [BK8](BK8-an-import-dropped-rows.md)'s check counted only beginnings that had no end.

**Fix.** Without `--part`, an import fails for an empty file, for an end with no beginning, and for a first row that has no line end and is byte for byte the start of an export.

That refused a true export of no rows too. So `export --out FILE` marks such a file with the extended attribute `user.tercet.no_rows`. It holds the file's time, so a later truncation voids it.

**Other ways.** A mark among the bytes, even spaces with no line end, would be a line that is no row to a program that parses each line, in a format that is frozen.

**Cost.** An export of no rows needs `--part` if it is of 0.4.0, came through a pipe or a plain copy, or lies on a file system without such attributes. So does the last piece of a split one. A file of one compact JSON row needs a line end. Lines that are missing from the middle still go unseen, and so does an empty file among joined ones.

**Tests.** `test_an_export_that_was_cut_at_any_byte_is_refused` and `test_an_export_that_was_cut_short_does_not_pass_for_whole`. Both fail with the program of bcb0746b. `test_an_export_of_no_rows_is_empty_and_imports_until_its_file_is_written_again` fails with that of 7e721c43.
