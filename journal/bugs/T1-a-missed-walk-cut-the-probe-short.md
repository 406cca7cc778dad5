# T1. A walk that missed keys cut the probe short

Area: testing. Kind: bug. State: fixed.

**Found by** the full CI, which failed once in `test_a_rollback_of_every_disk_is_caught`.

**How it showed.** That test rolls every disk back, and expects `tercet check` to find the loss. The probe exited with 1
first: "a walk ... with SCAN missed 40 of 48 keys". The report was true, since the rollback had destroyed those keys.

**Cause.** The walker was added with [W3a](W3a-a-walk-missed-keys.md). Its verdict was returned before the read-back, so the
history lacked the reads that tell a lost key from a faulty walk. The test also assumed that the probe never judges
anything itself. It failed only when a walk ended between the restart and the probe's stop.

**Fix.** The probe reads everything back, and reports the walk last.

**Test.** The same test. It accepts no error from the probe but that one, now demands that the read-back ran, and still
demands that `tercet check` finds the loss. A second model read the change, found the test as strict as the old one, and asked that the probe's exit code be pinned to 1.
It is: the probe now ends with a walk of its own, which meets the loss every time.

**Cost.** None to the store.

**Tried and failed.** Nothing.
