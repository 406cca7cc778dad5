# UO6. A repeated flag silently dropped all but its last value

Area: tools. Kind: bug. State: fixed.

**Found by** a model acting as tester of the operator's tools.

**How it showed.** `delete --prefix A --prefix B` exited with 0 and left every key of A. `export` left them out, and `verify --without` twice vouched for the wrong disk.

**Cause.** The parser kept only the last value, so the check for a second one fired only for settings files.

**Fix.** A second, different value is a mistake, with exit code 2. That includes `--config`.

**Not changed.** Commands that start processes or load still take the last value, and the manual now says so. Scripts and units add flags to a common line, and a node that refused its old line would stay down in the middle of an upgrade.

**Test.** `CommandLineTest.ASecondValueIsRefusedAndNotTakenInPlaceOfTheFirst`.
