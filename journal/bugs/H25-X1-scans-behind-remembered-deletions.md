# H25, X1. A scan never gets past many remembered deletions

**Still open.** No fix has been tried.

**Found by** a model testing the deep levels (H25), and one testing the core (X1).

**How it showed** in 0.2.0. With 8 million keys deleted by `DELIFNEWER` and a `request_timeout` of 150 ms, all 15 tries
of `PREFIX {q} LIMIT 1` got `-OVERLOADED` from an idle cluster. With default settings and 40 million, every `RANGE` and
`SCAN` that needed the shard was refused for three minutes of trying. Twelve million took 0.74 s, so about 25 million in
a row are enough, for as long as `keep_versions_for`.

**Cause.** A holder's search has no bound on tombstones (`src/store/search.cc`). The owner gives up at its deadline, and
notes a dead range only at a live row or the end (`src/top/range_snapshot.cc`), so the next try begins afresh. Nothing
cancels a search that nobody awaits.

**A way to fix it.** Cut deep pages short as the top's are, note the dead range after each page, and drop abandoned
searches.

**Test.** `test_a_scan_of_one_tag_gets_past_many_remembered_deletions_in_the_end` and
`test_a_scan_across_tags_gets_past_many_remembered_deletions_in_the_end`, in `tests/known/test_scans.py`. They are
expected to fail.
