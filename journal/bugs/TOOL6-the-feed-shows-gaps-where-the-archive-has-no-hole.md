# TOOL6: The feed shows gaps where the archive has no hole

Area: tools. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** Each backup stalled for some seconds during the first bases. Long afterwards, readers got up to six gaps for all slots in 40 s.

**Cause.** A chain that was given up leaves one base between two of the chain that goes on. `BaseSearch::Search` finds that rival while it is last, and later misses it, so ids' digests differ.

**A fix, not yet tried.** Let no rival that was given up answer for a second.

**Test.** `test_the_feed_has_no_gap_where_the_archive_has_no_hole` in `tests/known/test_tools.py`.
