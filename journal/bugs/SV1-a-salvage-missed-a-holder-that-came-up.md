# SV1. A salvage gave up the files of a holder that had come up meanwhile

Area: storage. Kind: bug. State: fixed.

**Found by** a model acting as tester, from reading. It was shown in the simulator, and not tried on real processes. **Fixed.**

**How it showed.** The only holder with the files was off when `--accept-loss` was ordered. It came up while the salvage waited for another, which was slow. The salvage then ended without it, and the key read as nil.

**Cause.** A recall asks the holders that are up when it begins. It is [repeated every 2 s](O17-a-salvage-took-a-slow-holder-for-an-empty-one.md), but the first to end counted, however old.

**Fix.** When the new owner sees a holder come up or restart, it drops the recalls that have begun, and begins another.

**Cost.** Each such holder delays the salvage by one recall. One that comes up after the owner has decided is still too late.

**Test.** `SalvageOfFiles.ItAsksAHolderThatComesUpWhileAnotherIsSlow` read nil before the fix.
