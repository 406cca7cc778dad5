# S5. One scan over large deep values took gigabytes on every holder

Area: scans. Kind: bug. State: fixed.

**Found by** a model testing what one client can do to a node.

**How it showed** in 0.2.0. Forty tags had 15 values of 4 MiB each in the deep levels. `PREFIX { LIMIT 15` took 0.6 to
1.3 GiB on each merge node and backup, where the formula allows 864 MiB.

**Cause.** Each owner read 16 tags at once, each to the scan's whole `LIMIT`, and hedges repeated those reads. All but one tag's rows were then thrown away.

**Fix.** The [steps](S4-one-big-scan-gets-a-node-failed-over.md) have a size in bytes, which the merge reserves before it asks. Steps alone
were not enough: one that always returns at least a row lets 256 tags return 16 MiB each. So a search looks at a value's size before it
reads it, and stops in front of one that does not fit, even with no row. It reads such a value only if the asker says that it *leads*, and the value's
key is the very first that the range can hold. That holds through both merges, so a large value is read only as the next row of the reply.

**Tests.** `ScanSteps.LargeValuesAreReadOnlyForThePage`, `Steps.OfAnySizeAgreeWithAMap` and
`test_a_page_of_large_deep_values_reads_no_other_tags`, in which a merge node of 0.2.0 takes 383 MiB. In the first case the holders now peak at 20 to 39 MiB, and the owner at 105.

**Cost.** Values over 1 MiB are fetched one after another. Not measured.
