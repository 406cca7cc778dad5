# SA6: A take-over into fewer shards hung in place of its refusal

Area: archive. Kind: bug. State: fixed.

**Found by** a model acting as tester, on real processes. **Fixed** by a refusal.

**How it showed.** Half a source's shards were down. The others took 400 MiB, or had been freed by a salvage. A standby of one shard waited for ever to take over, and advised only `--now`, which dropped those writes.

**Cause.** [RO3](RO3-a-smaller-standby-dropped-archived-writes.md)'s refusal came only once the follower had read to the archive's end. It never does while it holds a source back for lack of memory, or can't load a salvaged one.

**Fix.** If a shard has stood still for ten seconds for either reason, a take-over gets that refusal, which names the way to keep the writes.

**Cost.** A take-over from a living source is also refused while one source of a shard has its new base after a hole and another still copies its own. It can be repeated. A drill still waits.

**Test.** `LaggingSourceOfASmallerStandby.GetsATakeOverRefusedIf*`, which fails in a build whose follower does not tell. The case of 400 MiB was checked on real processes, and has no test: values that compress did not show it, and others are too much for the simulator under a sanitizer.
