# JC5. A plain salvage said that shards go on, and then waited for a hung disk

**Found by** a model testing the core.

**How it showed.** A backup's file system hung, and a write node restarted within 2 s. Status advised `tercet salvage`, which said "4 shards go on" and freed none, however often it ran.

**Cause.** A salvage waits for every party that is up, since an operator gives up what is gone and not what is slow. But a seal is answered only after a sync, so this party could never answer. Status went on giving the first advice.

**The first fix** went on after 2 s without a party that the controller had found unable to work. It [lost writes](NC1-a-plain-salvage-passed-over-a-member-that-was-up.md), and was undone.

**Fix.** While a salvage waits for a party, status names that node, and says to mend the link or stop it. Once it is stopped, the shards go on.

**What is left.** The command still says that the shards go on, and only status tells of the wait.
The expected failure `test_shards_go_on_if_a_salvage_beside_a_hung_disk_says_so` shows this.

**Test.** `SalvageBesideAHungDisk.APlainOneNamesThatMemberAndGoesOnOnceItIsStopped`.
