# A rebuild flooded thin links and never finished

Area: storage. Kind: bug. State: fixed in part.

**Found by** `benchmarks/rebuild.py spread --backups 6 --link-mb 5`. **Fixed.** No answer was wrong.

**How it showed.** Round trips stood at the 50 ms from which these links drop packets. Backups were found down, their shards were copied again, and after 40 s only 15 of 256 were fully copied.

**Cause.** We had suspected that lost pings pass for jitter. We found three other faults in `LinkWindow`, all of which need several nodes on one link.

- A node counts as calm whatever delay it meets while its own window is small, and that includes the others' queue. Each added a quarter on top of it in turn. Once the queue was full the delay could rise no further, so nothing held the windows back.
- It pinged the source that it had asked last, which is mostly a fast one, while its bytes gathered at the slow one.
- Four windows at their least, 64 KiB, fill such a queue by themselves.

**Fix.** A busy node answers promptly now and then, and a standing queue never does. So twelve pings in a row that are 5 ms late shrink the window, to as little as 16 KiB. A lost ping counts as late, and pings go to the source with the most bytes under way.
After 1,000 late ones the delay counts as the path's own, so that a longer route does not hold the window down for ever.

These are single runs on a busy machine.

| Version | Link | Copies back after | TCP timeouts |
|---|---|---|---|
| Before | 5 MB/s | Not within 40 s | 743 |
| With only the rule on late pings | 5 MB/s | 19 s, not within 40 s, 18 s | 2, 209, 7 |
| With all of it | 5 MB/s | 23 s, 20 s | 0, 0 |
| With all of it, and a third of the data | 2.5 MB/s | 18 s | 45 |

We did not cap the calm delay outright, since busy loops would then starve a copy. We only reasoned about that.

**What is left.** On such links a backup can still lose its votes for a while as `slow-link`. New files have no window at all.
We looked at whether that is a wrong verdict, as in [SU3](SU3-a-surge-blamed-a-sound-link.md). It is not: in the simulator, on links of 500 KiB/s, the three backups that are named have round trips of 74 to 304 ms, against 0.5 ms for the others.
Excusing them would leave votes behind those queues.

**Test.** `FillOfMany.DoNotTakeEachOthersQueueForCalm`, for the first cause.

## A queue passed for distance

A trace of that scene showed a fourth cause. A source's distance is its shortest round trip, but a source was first pinged when it had the most bytes under way. So the node's own queue counted as distance, and the window grew on top of it.

**Fix.** One ping goes ahead of the first chunk from each source. The longest queue fell from between 222 and 931 ms, in 6 draws, to between 142 and 177 ms, in 18. The rebuild takes 20 s, as before.

**Test.** `FillFromMany.DoesNotTakeItsOwnQueueForANewSourcesDistance`, which fails without that ping.

Three backups are still named, since even 16 KiB take 32 ms on such a link. We tried these on top of the fix, with six draws each.

| Attempt | Verdicts of `slow-link` | Rebuild |
|---|---|---|
| Halve the window after three pings that are 25 ms late | 3 to 4 | 20 s |
| Also rest between chunks for twice the wait | 2 to 3, and longer queues | 19 to 22 s |
| Halve it down to 4 KiB | 1 to 3 | 20 s |
| The same from 10 ms, and grow only while pings wait under 5 ms ([patch](../patches/window-of-one-chunk.patch)) | 0 | 23 s |

The last passes the expected failure and the `Fill` tests, and was still set aside. It can't tell a queue from a busy loop, so a surge would hold a rebuild at 4 KiB for each round trip. That was reasoned, and not measured.
A backup with no votes costs less than a missing copy.

In 0.6.0 the expected failure stopped failing at its 500 KiB/s, in eight seeds of eight. We did not trace why. A sound link was still named in one seed of two at 200 KiB/s, and in both at 100, so the test now has 100.
