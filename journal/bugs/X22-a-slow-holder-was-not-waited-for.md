# X22. Old images were believed while a holder that knew better was up

Area: log. Kind: bug. State: fixed.

**Found by** a model reading the fix of [D8](D8-an-old-image-and-a-lost-disk.md), and then shown in the simulator.

**How it showed.** All members returned on old images. A backup with no vote knew of a later commit, and was up, but the new owner's link to it was cut. A second later the key had its old value.

**Cause.** An owner waited for the holders for one second, in case one was dead and not yet known to be. It also took every error but a timeout for the answer of a node of 0.2.0, even its own refusal to send the question.

**Fix.** The owner waits for as long as the map says that the holder is up, and status names it. Only the error for an unknown message counts as an answer. A plain salvage waives a holder whose link is broken, and not one that is merely slow.

**Tests.** `BothOnImagesWithAVotelessBackup.WaitForItWhileItIsUpAndOutOfTheirReach` and `...TrueDisksGoOnWithoutItOnTheOperatorsWord`.

**Cost.** After a restart of its members, a shard waits until a dead holder is found down, where it waited a second. If no write node can reach a holder that the controller can, it waits for the link or for a plain salvage. Not measured. This fix also stranded shards that another write node could have opened: see [X24](X24-an-owner-that-could-not-reach-a-holder.md).
