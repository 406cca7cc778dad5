# R84. Five older tests had never been seen to fail

Area: testing. Kind: bug. State: fixed in part.

**Found by** a model reading the project's records. They belong to fixes of 0.2.0, and were never run against 0.1.0.

**What we did.** Most are tests of the simulator, which can't run a released program. So each fix was taken out of today's code.

| The fix that was taken out | The test | How it failed |
|---|---|---|
| A damaged last chunk of the log is told from a torn one | `LastCopyOfAWrite.StopsTheShardIfItIsDamagedAtTheVeryEndOfTheLog` | Status said that a salvage would lose nothing. The shard did not serve the old value, as a later rule also holds it |
| A salvage gives up writes only with `--accept-loss` | `Salvage.UnaskedItFreesOnlyTheShardsThatLoseNothing...` | Two shards were salvaged, and a key was gone |
| A deletion and a correction keep the key's version | Both `Versions.ALateMessage...` | The late write was applied |
| A key on which the checker gives up fails the history | `Checker.AKeyOnWhichTheSearchGivesUpDoesNotPass` | The history passed |
| A run needs an acknowledged write | `Harness.ALoadWithNoAcknowledgedWriteProvesNothing` | The run passed |
| The server asserts its placements and edits | `Planning.APlacementThatBreaksARuleAborts`, `InstallCheck.ApplyingAnEditThatWasNotAcceptedAborts` | Nothing aborted |
| It refuses outputs and manifests that make no sense | `InstallCheck.RefusesAnOutputThatMakesNoSense`, `InstallCheck.AManifestIsWellFormedOnly...` | Both were accepted |
| A crash in a drain lands before the drain ends (here the crash was put off by 15 s) | `test_crash_while_a_node_drains[merge-heir-copy]` | "the drain has ended already" |

**Not shown.** The last five rows are parts of one fix. Its other assertions, in the merger, the steward and the top, have no test of their own. The fifth fix was of a race in a fixture of
`test_page.py`, which now waits for every node to be up. It changed no product code, so no build makes it fail.
