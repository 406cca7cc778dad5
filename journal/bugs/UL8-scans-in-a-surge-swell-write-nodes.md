# UL8. Scans of one tag, in a surge with a failover, take write nodes to 2 or 3 GiB

**Still open.**

**Found by** a model acting as tester. The history mix overloaded a cluster on three cores, and a backup and a write node were killed. With 96 MiB of budgets, write nodes took up to 3 GiB, and under 250 MiB with no such scans.

**What is known.** A heap profile at 1,932 MiB had 1,133 in blocks of input from sockets, and 605 in values that searches of the top had read. Over half of those were for reads of keys, and not scans.

| Attempt | Outcome |
|---|---|
| Each small scan reserves 256 KiB of the node's budget for large reads, in place of 256 turns for each shard | No change: peaks of 1,932, 2,699 and 2,382 MiB. Undone |
| Replies copy values under 256 KiB, so that none keeps a block of input alive | Peaks of 1,698 and 1,750 MiB, which is within the spread. Undone |

Our next guess is replies that wait behind a slow scan, which may take 512 MiB by their own size. What keeps the blocks of input alive is not known.

**Test.** `test_scans_in_a_surge_with_a_failover_leave_write_nodes_small`, in `tests/known/test_surge.py`, follows the tester's script. It did not show the bug in five runs, though the script did in six of seven, and we don't know why.
