# Scans that fail take turns

Area: scans. Kind: decision. State: current.

## The problem

On real machines, one write node stuttered for 15 s under 2 million writes and 50 ranges a second, and the cluster never recovered. Scans across shards made it worse.
Owners answered later than the longest hold, so nearly every hold ran out and a write spoiled the attempt. Each scan tried again at once, for 6 s, and each try held up writers on every owner.
In 15 s there were 5,400 cuts for 750 scans.

## What was tried

`Scan.FailingScansCostLessThanThoseThatSucceedAndTheyRecover` has 16 owners, steady writers in the scanned range, and 50 scans a second. One owner is then 120 ms away for 8 simulated seconds.

| In those 8 s | Pieces pinned | Writes committed |
|---|---|---|
| With no slow owner | 2,800 | 26,300 |
| Before | 19,236 | 1,074 |
| After a failure, a node's scans go one at a time (`scan/turns`) | Under 1,400 | 12,368 |
| And a cut holds nothing if the last one was slower than a hold may be | 1,281 | 25,666 |

The cause of a failure is nearly always shared, so one probe tells as much as sixteen. Turns also replace each scan's own back-off, and the coordinator's limit of 16 running scans.
They were not enough alone, since each of 15 nodes still probed, and every probe held writers for the whole 80 ms.

## What failed

Three first tries starved scans on lossy links. Two judged by how long a whole step took, which a lost message inflates. The pause now goes by the longest hold, and the slowness of a cut by the
round trip of the copy that was answered. The third let failures before and after the cut lengthen one pause.

## Not built

Turns bound each node, but not hundreds of nodes together. In [the earlier speed work](patches/after-0.2.0-speed-work.patch), owners also counted spoiled cuts and made all scans rest. The test did not need that.
