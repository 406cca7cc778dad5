# O60. A former holder that returned deleted the only copy of the files that its shard was stuck on

Area: storage. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools. Release 0.2.0 has it too.

**How it showed.** A backup was down for long enough to be replaced. Later the present holders lost their disks, and the shards were stuck on deep files. The operator started the old backup, as the runbook says to do before a salvage.
Within seconds it had deleted all its files, and the salvage lost 3,000 of 3,000 keys.

**Cause.** The steward released any node that the manifest's sources lacked. That the holders had been whole when it was dropped was taken to hold for good.

**Fix.** A node is released only while holders on two machines are heard and whole. If it has restarted, they must have reported a manifest that committed after its first request. While the holders lack files that no source gives,
a node that asks becomes a source again, and the shard heals from it with no salvage.

**Not chosen.** A new commit before every release, also of a node that was only cut off. It would close the half second in which the owner has yet to miss two dead holders, and cost a manifest for each shard of every move.
Both disks can as well die half a second after the release.

**Tests.** `FormerHolder.*`, in the simulator. They first passed without the fix, because a cluster that wants two backup copies gave the returning node its shard again. The tester's case passes on real processes.

**Cost.** A former holder keeps its files for as long as its successors are not whole, even on a full disk.
