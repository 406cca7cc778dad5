# GATE3: Large replies to writes fill a gateway

Area: gateway. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** 60 clients fetched 12 MiB each with `GETEX`, and read late. A gateway with `--memory 128MiB` took about 700 MiB. With `GET` it took 112.

**Cause.** After one large reply, `ReplyRoom::Guess` gives a connection's next write as much room, and a connection's first request leaves with no share of memory. A write's reply can't be dropped and fetched again.

**A fix, not yet tried.** Send a write with only the room that is reserved for it.

**Test.** `test_large_replies_to_writes_keep_a_gateway_near_its_memory` in `tests/known/test_memory.py`.
