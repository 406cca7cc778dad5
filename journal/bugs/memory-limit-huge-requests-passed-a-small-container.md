# Huge requests took a node past a small container's limit

Area: speed. Kind: bug. State: fixed in part.

**Found by** a model acting as tester.

**How it showed.** Under a limit of 256 MiB, 16 clients that each set a value of 15 MiB took the write node past it.

**Cause.** [Only the two budgets](../memory-limit.md) followed the limit. Requests and replies kept 512 MiB each, and every backlog its own fixed size.

**Fix.** One factor, from what the budgets leave, scales those limits (`Runtime::Fitted`). They shrink alike because they depend on each other: what may be uncommitted must stay under what a peer may have queued.
One shared pool would use the memory better, but each user would then have to be kept from starving the rest.

**Test.** `test_nodes_fit_their_budgets_to_the_limit`, with a mock of the control group.

**Cost.** Containers under 3.6 GiB pipeline less, and those under about 900 MiB refuse the largest requests.

**Scans across shards, receipts and arriving files** had kept their fixed limits. Sixteen scans of values of 15 MiB took the write node to 543 MiB. They now shrink by the same factor.
Shrinking the scans' bytes was not enough (435 MiB became 349 in a like run), since each running scan may fetch one value of any size. So fewer run at once, and the node peaks at 121 MiB. One scan alone may gather as much as before.
The smallest containers run one such scan at a time. Test: `test_scans_of_huge_values_across_shards_keep_to_the_limit`. The limits of receipts and arriving files have no test of their own.
