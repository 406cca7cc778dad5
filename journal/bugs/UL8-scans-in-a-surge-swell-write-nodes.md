# UL8. Scans of one tag, in a surge with a failover, take write nodes to 2 or 3 GiB

Area: scans. Kind: bug. State: fixed.

**Fixed.**

**Found by** a model acting as tester. The history mix overloaded a cluster on three cores, and a backup and a write node were killed. With 96 MiB of budgets, write nodes took up to 3 GiB, and under 250 MiB with no such scans.

**What is known.** A heap profile at 1,932 MiB had 1,133 in blocks of input from sockets, and 605 in values that searches of the top had read. Over half of those were for reads of keys, and not scans.

| Attempt | Outcome |
|---|---|
| Each small scan reserves 256 KiB of the node's budget for large reads, in place of 256 turns for each shard | No change: peaks of 1,932, 2,699 and 2,382 MiB. Undone |
| Replies copy values under 256 KiB, so that none keeps a block of input alive | Peaks of 1,698 and 1,750 MiB, which is within the spread. Undone |

**Why the expected failure never showed it.** Memory grows by about 100 MiB a second after the write node's death, and the test stopped 9 s later, just short of its limit. After 20 s we saw 2,764 and 2,577 MiB.

**Cause.** There were two, so that mending one changed little.

- A read of several keys takes what the top has, and keeps those values while it waits for the deep levels. Nothing counted them, and scans make that wait long. A counter showed 771 MiB there.
- The answers to hundreds of queries come in one message of up to 8 MiB. A reply shares a large value with its buffer and counts only the value, so one waiting reply kept the whole message.

**Fix.** Waiting values of over 16 KiB count against 64 MiB for the node, and a read that finds no room lets go of them and is tried again. Large values are copied out of a message that answers several queries.

| | Highest sample, in MiB, in single runs on a busy machine |
|---|---|
| Copying alone | 2,068, and rising |
| The count alone | 1,472; and 256 in a run whose clients did not time out |
| Both | 925 and 996, and level |

We take the rest for replies and requests in flight, which may have 512 MiB each, but did not profile it.

**Cost.** One copy of each such value. Reads of a shard whose holders are slow can use up that room, and so delay such reads of other shards.

**Test.** `Top.SmallReadsThatWaitForTheDeepLevelsHoldOnlySoManyValues`. The copying has none.

**Seen to fail** at a999a71e in a build in which waiting values are not counted.
