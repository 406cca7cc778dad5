# TB4: Slow readers of a large value stop the feed

Area: tools. Kind: bug. State: open.

**Found by** a tester (a model) who tried the tools' fixes on real processes.

**How it shows.** 32 readers at 100 KB/s met a value of 15 MiB. A quick reader of small keys then waited 35 s or more, and was told that the repository was slow.

**Cause.** Since CN3's fix nothing frees the room for replies, and `Server::GiveTurns` gives no turn while it is full.

**A fix, not yet tried.** Keep part of that room for small replies.

**Test.** `test_slow_readers_of_a_large_value_do_not_stop_the_feed` in `tests/known/test_tools.py`.
