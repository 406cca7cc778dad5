# An import dropped rows, and reported none

Area: tools. Kind: bug. State: fixed.

**Found by** a model that tested 0.4.0. Another showed the fourth cause below, as TO8. **Fixed.**

**How it showed.** Imports succeeded with "Rows skipped: 0", and lacked 1 of 3 rows of CSV, and 114 of 1,000 rows of a damaged export.

| Cause | Fix |
|---|---|
| A row that equalled the header passed for the header of a joined file. | Nothing can tell the two apart, so the import stops at that line and says how to mean either. |
| The JSON parser takes a zero byte for the end of its input. | A line with one is refused. |
| A row of quoted spaces passed for a blank one. | Quoted text is data. |
| A comma and a space inside a quoted column name made the file count as padded, so all values were trimmed. | Only spaces outside quotes count. |
| An export had no end. One that was killed while it wrote to a pipe always stopped after a whole line, and so imported as if whole. | Its first and last lines are marked, and an import fails if it has seen more beginnings than ends. |

**The marks.** A header and a trailer line would break every program that reads `key` from each line, the importer of 0.4.0 among them.
Holding back the last bytes of a stream changes no format, but misses a file that was cut later. So the marks are runs of tabs and spaces behind the object, which any JSON reader skips.
They are counted and not matched, so joined and sorted files pass. They don't show that lines are missing from the middle. [XO2](XO2-an-export-that-was-cut-early-passed-for-whole.md) covers a cut before the first mark.

**Cost.** Joined CSV files must lose their later headers. The first piece of a split export needs `--part`. Whoever compares exports line by line must ignore trailing space.

**Tests.** `RowFiles.OddRowsOfCsvAreKept`, `RowFiles.ABadRowOf*`, and `test_an_export_that_was_cut_short_does_not_pass_for_whole`.
