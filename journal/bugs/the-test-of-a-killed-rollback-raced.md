# The test of a killed rollback raced with its own relay

Area: tools. Kind: bug. State: fixed.

**Found by** a tester (a model), while a run of `test_it_goes_on_after_a_kill_and_through_a_failover_and_a_resize` failed.

**How it shows.** Now and then no key had gone back after the kill, and the test's wait ran out.

**Cause.** The test was wrong. It killed the rollback before its relay had forwarded the first write. The relay then closed the gateway's connection with replies unread, which resets it. Nothing promises that such writes run.

**Fix.** As the tester proposed, the relay forwards at least 100 writes and holds the rest. The test waits until one shows, and only then kills. Its keys, faults and assertions are the same.

**What it costs.** Nothing.

**Test.** That test.
