# O17. A salvage took a slow holder for an empty one

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.** The logs' disks were lost and the merge node was whole. It stalled for 3 s during the salvage, and was never counted down. All 2,000 keys were nil afterwards.

**Cause.** The owner asked each holder for its manifest once, for 1 s, and took a timeout for "none".

**Fix.** A recall ends only when every holder that is up has answered, and is repeated every 2 s until one does end. If the holder goes down instead, the salvage is [called off](R11-an-old-etcd-repeated-a-salvage.md).

**Test.** `SalvageOfFiles.ItWaitsForAHolderThatIsOnlySlow`.

**Cost.** A holder that is up, and that the new owner can't reach, holds a salvage up until that ends or it is switched off.
