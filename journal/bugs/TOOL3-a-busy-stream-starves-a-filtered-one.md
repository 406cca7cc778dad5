# TOOL3: A busy stream starves a filtered one

Area: tools. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** One `XREAD` named two filtered streams, of which one had a backlog. An alarm that a lone reader got in its third reply came in reply 454.

**Cause.** Each stream gets a bounded effort. `Session::OnRead` replies as soon as one has entries, and drops how far the others had come.

**A fix, not yet tried.** Keep that place, in an entry or with the connection.

**Test.** `test_a_busy_stream_does_not_starve_a_filtered_one` in `tests/known/test_tools.py`.
