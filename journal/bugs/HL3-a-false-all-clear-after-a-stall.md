# HL3. After a stall, status and `salvage` gave an all-clear with no holder answering

Area: control. Kind: bug. State: fixed.

**Found by** a model acting as tester, as it tried to break the muster of [D2](D2-healthy-with-a-holder-down.md).

**How it showed.** Four seconds after a stall of all nodes, every holder was paused. Status counted all shards as serving, and `salvage` exited with 0.

**Cause.** After a stall the leader waits up to 5 s longer before it finds a node down, so for that long the answer rests on the muster alone. That had four gaps. The tester showed the first, and reading gave the others.

| Gap | Fix |
|---|---|
| The test for a shard's files ignored the muster. | One function, `FilesReadable`, serves status and `salvage`. It also has the rest of [X17](X17-whole-former-holders-were-not-brought-back.md). |
| A node that had not reported for 1.2 s was not mustered, and so counted as there. | It is absent unless a neighbour hears it and none suspects it. It is still not called, since a leader that is overloaded has thousands of those. |
| A report that came during the muster counted as an answer. It may have left before the fault. | Only an answer counts. A question whose link breaks is asked again. |
| `/status.json` held no muster, and so neither did the page or `tercet status --user`. | It holds one. Only users who may look get that far. |

`/health` and `/metrics` hold none. Strangers may ask for them, and they are sampled, not acted on at once.

**Tests.** `ThreeHolders.NeitherStatusNorASalvageGivesAnAllClearWhenAllStopSoonAfterAStall`, `ThreeHolders.AReportThatWasOnItsWayDoesNotSpeakForADeadNode` and `Keyrings.AUserWhoMayLookSeesAFaultThatHasJustStruck`. Each failed before.

**Cost.** An open page costs one small call to each node for each refresh. A node whose answer takes over 0.9 s has no copy in that status, even if its reports arrive.
