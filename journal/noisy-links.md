# Where a write waits on noisy links

Area: log. Kind: decision. State: current.

## The problem

On a fleet with round trips of 5 ms, a pipelined write's p50 was 220 ms. The target is four round trips, with jitter and
one noisy holder.

`tests/whole/noisy_links_test.cc` sends 20,000 writes a second through a gateway, on one connection, to three owners. Each
link takes 2.5 ms each way on average, and up to 6. One write in 40 is a late `IFNEWER` that must be looked up on a holder.
The times are simulated and work takes none, so they show waits alone.

## The waits

| p50 in ms | No lookups | Lookups | A holder adds 0 to 8 ms each way |
|---|---|---|---|
| Before | 20.1 | 22.9 | Not run |
| A flush does not wait for the last one to cross a link | 17.9 | 21.2 | 28.4 |
| And the gateway works in rounds, and a slower holder is passed over | 16.8 | Not run | 20.6 |

The links add 0.3 ms of their own, so that is about four round trips, with nothing to spare.

**A flush waited for the last commit,** so the beat grew to the commit's time, of 7 ms. That wait spares a full loop or
disk: [without it](write-costs.md) a full node took 3 to 7% more CPU. A long link gains nothing by it. Now a stream goes
at its beat if the owner's own log has synced the last flush and its loop is on time. We first meant to compare the
commit's time with the link's round trip, but every measure of that includes the turns of two loops, which are long just
when waiting pays.

**A holder that was slow by under 20 ms was never avoided,** since only a hedge marked it. Replies keep their order, so
nearly every write waited for some lookup there. Now a holder is passed over for a second once its usual answer takes
half as long again as another's, and 2 ms more.

The first form of that rule also counted answers of over 20 ms, and went round a holder that it had none to compare with.
A test with a stuttering owner and two slow links then saw that owner relieved 3 s later. We infer that it took its own
stalls for its holders' and tried a slower one. Both parts were dropped, so an owner that had asked only one holder lately
needed a hedge to leave it. That made the last figure 20 or 23 ms by the seed, and its test failed with 11 of 16 seeds. The
test of the stuttering owner turned out to [fail with a fifth of its seeds anyway](trying-the-write-path.md). So the second
part is back: holders that have not been timed lately are taken to answer in 5 ms. All 16 seeds then gave 20.5 to 21.2 ms.
The price is that an owner whose only timed holder takes 10 to 20 ms asks another for a second, about every ten seconds.

What is left is three round trips in a row, to the owner, to the holder and to the partner. Each counts at about the
slowest of its kind in the last few milliseconds. The beat adds 2 ms, and the gateway and the sync about as much each. A
lookup can't overlap its write's commit, since the log holds only decided results.

## A fleet's noise

With eight owners, we also stopped each node for 5 to 45 ms at a time, 8% of the time, and gave one link in 40 a delay of
6 to 25 ms. Each figure is one run of 3 s, with lookups.

| p50 and p99 in ms | A flush waits for the last | It does not | And the third member hears at once |
|---|---|---|---|
| Jitter alone | 24.0, 31 | 21.2, 28 | 21.6, 28 |
| Holders stop | 24.5, 48 | 21.9, 48 | 22.2, 46 |
| Write nodes stop | 27.8, 67 | 28.3, 70 | 24.2, 56 |
| All of it | 43.6, 103 | 41.7, 87 | 37.0, 72 |

So stops of owners set the time, and nothing in the log can go round those: a pipeline waits for whichever of its eight is
stopped. The fleet's 220 ms did not appear. There one owner lost over half its CPU with a loop that was two thirds busy,
and we infer that it could not keep up.

**Racing both members** gains a tenth under such noise, and is [not kept](patches/write-pacing-trials.patch). It doubles
the backups' syncs and frames. We found no sign that tells a noisy fleet, where that pays, from a full cluster, where
commits are just as slow and uneven and the extra work does harm.
