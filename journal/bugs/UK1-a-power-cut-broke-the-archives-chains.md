# UK1: A power cut broke the archive's chains

Area: archive. Kind: bug. State: fixed in part.

**How it showed.** All nodes were down for 35 s under load, and the archive got a hole of 39 s, "since its time was unknown or has leapt".

**Cause.** After a stop of all nodes, a node trusts the wall clocks only once every other has answered, since one may have kept running and know better. Shards can serve before that. Their writes are logged with an unknown second, and would count toward the last known one, from before the cut. So the chain rightly breaks.
In the simulator one node that came 2 s late broke every chain, and one that came 0.5 s late broke none. The first sighting was not run again, so that it had this cause is an inference.

**What it costs.** No acknowledged write is missing from the seconds after the hole, and the hole is mostly seconds with no writes. But each shard needs a new base, and a standby loads again.

**Fix.** With the archive on, writes wait for the first 5 s of such a doubt.

**Other ways.** Logging the wall clocks' guess would give wrong seconds exactly when the doubt is right. Waiting until the doubt ends would stop writes for as long as the cut lasted, if one node stays down.

**What the wait costs.** In local trials, writes paused for no longer than before after a failover, a node's restart, a restart of all write nodes, or a stop of all for 12 s. If one node stayed down after that stop, they came 5 s later.

**What is left.** A node that is over 5 s late still leaves a hole if writes are taken meanwhile. Starting the gateways last avoids that.

**Test.** `ArchivePowerCut.UnderLoadLeavesNoHole`, which failed before the fix with a node 2 s late. `tests/known/test_archive.py` has one that is 10 s late.
