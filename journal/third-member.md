# The log's third member

Area: log. Kind: decision. State: current.

A shard's log has three members, so that it commits with any one down. The owner and another write node are two.

| Option | For | Against |
|---|---|---|
| A backup (chosen) | It needs the log anyway. Two write nodes make a cluster. | Its syncs share a disk with deep files. |
| A third write node ([patch](patches/third-write-node.patch)) | Backups are off the commit path. | Needs three write nodes, and sends each record once more. |

## Numbers

`benchmarks/variants.sh` at c5c43a4, with three write nodes on both sides; [the method](disk-and-network.md#method). One
run each.

| Writes per core-second; p99; disk bytes per user byte | A backup | A third write node |
|---|---|---|
| *state* | 67,000; 6.4 ms; 4.84 | 73,200; 6.4 ms; 4.72 |
| *history* | 10,200; 6.1 ms; 3.30 | 11,600; 6.3 ms; 3.12 |
| *large* | 1,410; 6.0 ms; 3.23 | 1,480; 5.2 ms; 3.12 |
| For comparison, two write nodes and a backup: *state*, *history*, *large* | 87,700-94,000; 13,100; 1,500 | Not possible |

## Decision

The backup stays. With three write nodes the other side was 4 to 14% cheaper on every mix, in single runs, where two runs
of one build differed by up to 7%. The likely cause, which we did not profile, is that three processes sync a log in
place of five, and at these rates syncs are most of the cost. That gain would shrink as batches grow. Against it, the
smallest cluster would need another machine, and would cost more for each write than today's on all three mixes.

All processes shared one disk, so these runs can't show what a backup's busy disk does to commits. The choice is close for
large clusters, and worth measuring again there.
