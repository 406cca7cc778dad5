# X31. A new owner whose reads of the log hung kept its shards, and scans failed

**Found by** a model testing the core.

**How it showed**, in 0.2.0 too. Reads of one write node's log hung while its syncs worked, and another write node was killed. The first took its shards and never replayed them.
45 s later every scan across shards got `-CLUSTERDOWN`, and status named no trouble.

**Cause.** Reads of the log were not watched, and a replay asks its own disk first, with no timeout.

**Still open.** With these reads shown to the watch of [X30](X30-a-hung-write-of-a-table-went-unnoticed.md), the node had a `hung-disk` after 3 s and lost its duties, and the tester's idle case passed.
But under load, shards stopped serving in two runs of three. In the run that was examined, two shards had served while the replay hung, and from the moment of the relief took neither reads nor writes for over a minute.
That is worse than failed scans, so the watch leaves the log's reads out. Asking a source with a `hung-disk` last, which two of those runs did, was not enough.

The cause of the stop was not found. One guess is that the next epoch needs records that only the hung member has, and that it reads from its disk.

The first outage also showed once with reads of the log that took up to 1.5 s each.

**Test.** `tests/known/test_hung_log.py`, expected to fail.
