# UL8. Scans of one tag, in a surge with a failover, take write nodes to 2 or 3 GiB

**Still open.**

**Found by** a model acting as tester. The history mix overloaded a cluster on three cores, and a backup and a write node were killed. With 96 MiB of budgets, write nodes took up to 3 GiB, and under 250 MiB with no such scans.

**What is known.** A heap profile at 1,932 MiB had 1,133 in blocks of input from sockets, and 605 in values that searches of the top had read. Over half of those were for reads of keys, and not scans.

| Attempt | Outcome |
|---|---|
| Each small scan reserves 256 KiB of the node's budget for large reads, in place of 256 turns for each shard | No change: peaks of 1,932, 2,699 and 2,382 MiB. Undone |

So scans under way do not hold the memory. Our next guess is replies that wait behind a slow scan. They may take 512 MiB by their own size, and a shared value also keeps alive the whole block in which a holder's answer came.

**Test.** `test_scans_in_a_surge_with_a_failover_leave_write_nodes_small`, in `tests/known/test_surge.py`.
