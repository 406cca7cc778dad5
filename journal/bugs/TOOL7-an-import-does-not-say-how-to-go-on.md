# TOOL7: After an unclosed quote, an import does not say how to go on

Area: tools. Kind: bug. State: fixed.

**Found by** a tester (a model), in release 0.6.0.

**How it shows.** A CSV cell such as `"5 inch` stopped the import with no `--from-line`, so the second run loaded the earlier rows again, over a client's write. And `--from-line` could not pass a bad row.

**Cause.** The import took the end of the input to mean that no row was left, but the search for the closing quote had read that far. Rows before `--from-line` were still judged.

**Fix.** It advises after every failure but that of an export which was cut short, and judges no row that lies wholly before `--from-line`. A quote that is never closed must still be mended, since nothing says where its row ends.

**Test.** `test_every_bad_row_gets_advice_and_from_line_passes_it_if_its_end_is_known`.
