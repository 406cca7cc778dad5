# V1. An owner of 0.2.0 passed for a lost log

Area: log. Kind: bug. State: fixed.

**How it showed** in 0.3.0. After a salvage that lost nothing, the write nodes went back to 0.2.0. Holders logged "the manifest goes back" from a version to the same one,
and gave up their last whole tree. No loss or wrong answer was seen.

**Cause.** Release 0.3.0 added to the manifest which versions a salvage kept. An owner of 0.2.0 drops those two fields, and a holder took any difference
between two manifests of one version for the loss of the log's end.

**Fix.** The comparison leaves those fields out. Comparing only versions was not enough, since two histories can reach the same number with other runs.

**Test.** `Mirroring.AnOwnerThatForgetsWhatASalvageKeptDoesNotPassForALostLog`, which also holds that other runs under the same version still raise the alarm.

## The same with 0.4.0

**Found by** a model testing upgrades. After orderly restarts from 0.4.0 to 0.5.0, back and forth again, a merge node had files in `set-aside/`, which failed a purge.

**Cause.** The comparison named the fields to leave out, and 0.5.0 added more that 0.4.0 drops, such as `keeps_ms`, which every manifest has. So holders gave their trees up in an ordinary rolling upgrade or on the way back,
and set aside whatever files the manifest did not name just then.

**Fix.** The comparison now names what counts: the version, the last salvage, the covered record, its times, and the files. A new field is left out by itself. It costs nothing.

**Tests.** The same test, with those fields. `test_rolls_forth_and_back_and_forth_with_only_redirects` now also reads the logs. Without the fix all four holders said "the manifest goes back" there with 0.4.0, and files were set aside.
