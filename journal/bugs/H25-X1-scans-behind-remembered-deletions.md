# H25, X1. A scan never got past many remembered deletions

Area: scans. Kind: bug. State: fixed in part.

**Found by** a model testing the deep levels (H25), and one testing the core (X1).

**How it showed** in 0.2.0. With 8 million keys deleted by `DELIFNEWER` and a `request_timeout` of 150 ms, all 15 tries
of `PREFIX {q} LIMIT 1` got `-OVERLOADED` from an idle cluster. With default settings and 40 million, every `RANGE` and
`SCAN` that needed the shard was refused for three minutes of trying, and would have been for as long as `keep_versions_for`.

**Cause.** A holder's search had no bound on tombstones. The owner gave up at its deadline, and noted a dead range only at
a live row or the end, so the next try began afresh. Hedges and repeated surveys started more copies, and nothing ended them.

**Fix.** A [step](S4-one-big-scan-gets-a-node-failed-over.md) passes at most 32,768 entries, and the dead range is noted after each. A scan that runs out of
time stops at the end of its step. `SCAN` returns its cursor after eight steps, a survey gives up, and the directory goes on from the mark.

Reading the dead ranges as the only record of progress showed three more ways to lose it:

| What | Now |
|---|---|
| A write to a live key *before* the run cut off all that the scan could note, so one busy key kept the bug alive. | A scan keeps the first 1,024 keys written in its range, and forgets those that it has passed. |
| Eight short runs anywhere in the shard pushed the long one out. | Runs that took several steps have eight places of their own. |
| Many scans at once each took every step, so together they got no further than one slowed scan. | A scan waits while another takes the same step, and then skips what that one noted. |

The skip is the delicate part. A dead range is true now, but the scan reads an older position. A key that was live then and is not now has been deleted since,
so each scan keeps the bounds of the deletions after its pin, and skips only outside them.

The first version passed both cases and then failed a harder trial: ten clients scanning past 6 million deletions in 32 shards, with a `request_timeout` of 100 ms, on a busy machine.

| What happened | Now |
|---|---|
| All three holders were found down. Each tries a range on its loop first, and hundreds of steps arrived together, each too long for it. | After eight such tries in a turn, ranges go straight to the workers. Repeats of a survey under way are dropped. |
| Five rounds of tries got no answer. All ten took the first step of each shard, and those queued past the timeout. | A dead range remembers that it is unfinished, so even a first step is shared. The second round was answered. |
| The error was `-CLUSTERDOWN`. | A survey or fetch that times out at a node that has just answered is an overload. |

**Tests.** `Steps.ScansThatRunOutOfTimeStillPassAnyRunOfDeletions`, `ScansThatMeetOneRunOfDeletionsPassItOnce`,
`ScansThatTryAgainTogetherShareTheirFirstStep`, `Reads.AHolderTriesFewLongRangesInOneTurnOfItsLoop`,
`AScanDoesNotSkipAKeyThatWasDeletedAfterItsPin`, `AReadThatMayStopShortSaysWhereToGoOn` and `Scans.WalksGoOnWhereAReadStoppedShort`. Both first cases pass on real processes.

**Cost.** Each write is compared with up to 16 dead ranges, not 8. A scan of one tag now has the same time limit as one across shards. Not measured.

**What is left.** Dead ranges are in memory, so a new owner pays again. A page that spans more than 256 long runs, or very many short ones, which together take longer than a scan may, needs a smaller `LIMIT`;
the error says so. A write into a dead range gives up the part behind it.

## Many runs in one page

A page over 24 long runs was refused at every try: the ninth run pushed out the first. More places alone would not do with far holders, as each stretch between two runs costs a round trip.
A shard now keeps 256, sorted, so a write costs a binary search. And a scan asks for the next 32 stretches together, 16 rows of each. `ScanWithLittleTime.*` shows it.

Some bound must stay. A scan ends within 6 s, its reply is whole, and memory is finite, so some page is always too costly. `LIMIT 1` spans one run, and so always gets on.
The expected failure `APageSpansHundredsOfRunsOfDeletedKeys` shows it, with 300 runs of 3,000 keys and holders 160 ms away. As one run, the same deletions are passed.
