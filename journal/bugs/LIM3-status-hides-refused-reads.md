# LIM3: Status hides refused reads

Area: control. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** For 35 s, three quarters of all reads got `-OVERLOADED`. Status said `Healthy`, and that every role keeps up.

**Cause.** Nodes report only refused writes, and `Finder` in `bottleneck.cc` knows only their symptoms.

**A fix, not yet tried.** Report refused reads with their cause.

**Test.** `test_status_shows_that_most_reads_are_refused` in `tests/known/test_read_surges.py`.
