# LIM2: A surge of reads of stored values collapses

Area: speed. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** 400 connections each kept 1,000 `GET`s of 60 KB in flight. The served reads fell from 10,300 a second to 283, until the surge ended.

**Cause.** From counters and the code: values are fetched before there is room for them, dropped, and fetched again. Holders did 97,000 reads for 4,000 replies.

**A fix, not yet tried.** Reserve room before each fetch, and serve each connection's first read first.

**Test.** `test_a_surge_of_reads_is_served_in_part` in `tests/known/test_read_surges.py`.
