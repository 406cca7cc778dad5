# JC5. A plain salvage said that shards go on, and then waited for a hung disk

Area: log. Kind: bug. State: fixed.

**Found by** a model testing the core.

**How it showed.** A backup's file system hung, and a write node restarted within 2 s. Status advised `tercet salvage`, which said "4 shards go on" and freed none, however often it ran.

**Cause.** A salvage waits for every party that is up, since an operator gives up what is gone and not what is slow. But a seal is answered only after a sync, so this party could never answer. Status went on giving the first advice.

**The first fix** went on after 2 s without a party that the controller had found unable to work. It [lost writes](NC1-a-plain-salvage-passed-over-a-member-that-was-up.md), and was undone.

**Fix.** While a salvage waits for a party, status names that node and its ailment, and says to mend that or stop the node. Once it is stopped, the shards go on.
The command no longer takes an order for its outcome. After any salvage it repeats a dry run until every shard serves. If shards wait for the same thing for 10 s, or a minute passes, it prints what they wait for and exits with 1.

**No waiver is safe.** A hung member can answer `log.reached` from memory, but that tells only what it knows to have committed. The last acknowledged writes lie beyond that.

**Cost.** The command takes as long as the salvage. One field in a reply; under a leader of 0.4.0 it checks nothing.

**Tests.** `SalvageBesideAHungDisk.*`. `TheCommandSucceedsOnlyIfTheShardsGoOn` fails with the check switched off.
