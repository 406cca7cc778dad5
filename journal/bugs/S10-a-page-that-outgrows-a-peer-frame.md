# S10. A legal page of millions of deep keys is asked for again and again

**Still open.** No fix has been tried.

**Found by** a model testing what one client can do to a node.

**How it showed** in 0.2.0. One tag had 2.45 million tiny deep keys, versioned in nanoseconds, and its `PREFIX` was just
within 64 MiB. With timeouts of 10 s, the holders grew until the test killed them at 5 GiB in all. With no cap it ended
in `-OVERLOADED`. With versions of 1 it was served, though on a busy machine that failed too.

**Cause.** Not proved. `ReplyBytes` (`src/store/paging.h`) allows 16 bytes a row, less than a row with a long version
takes, so the answer may pass the largest peer frame and be asked for again. But hedges repeat any slow read every 200
ms, and each copy runs to its end, which is enough by itself.

**A way to fix it.** Drop repeats of a read that is under way. Pass on that an answer was too large, so that the page
shrinks, and leave out versions that the query does not show.

**Test.** `test_a_legal_page_of_versioned_keys_is_served_or_told_to_page`, in `tests/known/test_large_requests.py`. It
is expected to fail.
