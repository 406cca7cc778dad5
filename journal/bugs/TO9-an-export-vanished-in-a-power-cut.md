# A finished export went back to the last one in a power cut

Area: tools. Kind: bug. State: fixed.

**Found by** a model that tested the operator's tools of 0.4.0. **Fixed.**

**How it showed.** `export` replaced a file and succeeded. After a power cut a second later, the file had the earlier export.

**Cause.** The file was synced and renamed, and its folder was not synced.

**Fix.** It is now, and a failure fails the command. **Cost.** One sync.

**Test.** `test_an_export_syncs_its_new_name` traces the calls. The tester's case cuts the power of a real file system.
