# X40. A starting node refused a read without fencing its slot

Area: gateway. Kind: bug. State: fixed.

**Found by** a model testing the promises on real processes.

**How it showed.** A write node had started, and had no map after 1.5 s. `GET k` got `-CLUSTERDOWN`. A `DEL k` that was sent before that reply had been read, and arrived after the map, deleted the value unseen.
That is [C5](C5-reads-and-writes-passed-a-refusal.md) again, and a `PREFIX` of one tag showed it too.

**Cause.** With no map, the dispatcher refused reads by itself, and only the pipeline's refusals raise the fence.

**Fix.** The pipeline now refuses such reads, in their turn, as it does any that fails. The dispatcher's other errors are none that a library repeats, or have no slot.

**Test.** `Ordering.NorBehindOneThatWasRefusedBeforeTheFirstMap`. The case above passes.

**Cost.** Such a connection is fenced as after any other outage, so its next write to that slot is refused, and it is closed.

**What failed.** Leaving the refusal to the backend. With no map every slot falls in shard 0, and a backup may follow that shard before it has a map. The simulator soon found a local scan answered from the wrong shard.
