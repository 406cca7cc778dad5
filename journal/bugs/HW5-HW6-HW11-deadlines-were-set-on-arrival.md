# HW5, HW6, HW11. Deadlines were set on arrival, and judged by another time

Area: time. Kind: bug. State: fixed.

**Found by** a model acting as tester, with a wall clock of its own for each process. **Fixed.**

| Id | How it showed | Cause |
|---|---|---|
| HW5 | Clocks that were two hours fast were corrected. Then 200 of 200 `SET ... EX 3600` were acknowledged and gone, and five clients got one lock. | `ShardClock::Wall` kept the highest time that it had ever read. New deadlines knew only of logged times. |
| HW6 | After such a correction, a restart of a write node lost 1 to 15 expiring writes. | A write that waited for its shard got its deadline before the new owner had learned the logged time. |
| HW11 | With right clocks, a `SET ... EX 1` that the debt limit held lived 20 ms. | The wait came out of its life. |

**Fix.** A write carries its span, and gets its deadline as it enters the log, from the later of the cluster's time and that shard's logged time. Only logged times are a floor.
An owner that still replays its log learns the floor from a lookup. The floor for the whole node is gone, so one shard's time no longer lengthens lives in the others.
An absolute deadline that lies in the future, but behind the logged time, is refused. The log's time can't be taken back, since keys that were seen expired would return.

**The same mistake, one step later.** A slow commit also came out of the life: with syncs of 600 ms, owners, backups and scans all showed the old value while the new one's time ran.
The deadline is in the record by then, and can't be moved. So once such a batch has waited 200 ms, reads that arrive wait for it, and the write takes effect where its deadline says.
To make every read wait for every such batch would add a sync to all reads of a session store.

**Cost.** The entry is copied once more. A blind transaction with a relative expiry goes through its shard's queue. Neither was timed. While syncs take over 200 ms, so do reads of shards with expiring writes.
After clocks were ahead, a shard that logged their time still kept new keys too long, until the fix of [V13](V13-keys-expired-late-after-fast-clocks.md).

**Tests.** `Deadline.*`.
