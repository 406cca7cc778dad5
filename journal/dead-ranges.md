# Scans behind many deletions

Area: scans. Kind: decision. State: current.

**Problem.** A queue of a million jobs had all but its last hundred deleted. Asking for the first ten then took 113 to 155 ms each time, and up
to 1.9 s once the jobs had reached the deep levels, against 1 ms before the deletions. Every scan steps over every tombstone until a merge drops them.

| Option | Verdict |
|---|---|
| Hand over and merge sooner when a scan meets many tombstones | Takes seconds, and tombstones that remember a version stay for a week. |
| Count live keys for each block, and skip blocks that have none | Skips the tombstones, but not the older live rows that they hide, which lie on another machine. |
| Turn runs of `DEL` into range tombstones | Needs to know that no key lies between two deleted ones, which is itself a scan. |
| **Remember what a scan found empty** | Chosen: `top/dead_ranges`. No format changes, and a shard that has no such range pays nothing. |

The first scan still pays: 154 and 165 ms in two runs. The next ones took 0.6 to 0.9 ms (a busy machine). A consumer that deletes ten jobs and
asks again steps over ten tombstones, as the range grows with each scan.

Three details needed care.

- **Which gap.** Noting only the gap before the first row fails when one job is stuck at the head, so any gap counts. Judging by elapsed time would note
  junk on a loaded node, so tombstones are counted. Those that a search drops on the way, here or on a holder, are reported by one marker row for each run of 256.
- **Writes during the scan.** A range is learned at the scan's position, and the top has moved on by then. So each scan watches its range from its pin.
- **Writes into a dead range.** Splitting it would let a producer at the tail use up the eight places. It is cut short instead, and the rest is learned again.
