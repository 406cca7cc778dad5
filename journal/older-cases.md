# The cases of earlier releases, run again

Area: testing. Kind: check. State: of its time.

The testers' cases on real processes for bugs fixed up to 0.4.0 ran on a999a71e, each with its trigger and none with its control.
All 14 scripts of deployment passed. Of 147 other cases, 140 passed, W9a skipped itself because the manual has changed, and 6 failed.

| Case | Verdict |
|---|---|
| C1, twice, and U2 | Known issues, which 0.4.0 has too. |
| D9 | Stops at a new refusal: beside a member on an old image, the shard waits for a plain salvage once its owner is back. With that step added, all 200 writes are there. |
| A backlog for a full merge disk | Stops at the new refusal of [H14](bugs/H14-deleting-never-frees-a-full-merge-disk.md), after 35,000 of 380,000 keys. Going on from there, deletions bring the writes back. |
| The way back to 0.2.0 after a salvage | Stops at a refusal: a new cluster is at version 4, which 0.2.0 does not speak. It was not run past that, so it checked nothing. |
