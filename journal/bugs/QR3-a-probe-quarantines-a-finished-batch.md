# QR3. A probe quarantines a finished batch

Area: gateway. Kind: bug. State: fixed in part.

**Found by** a tester (a model) of [exact repeats](../exact-repeats.md).

**How it showed.** A remote job ran the same pipeline again on a new connection, 8 or 65 s later. A firewall had
forgotten the old one, or just the gateway's probe was lost. All 100 writes were refused. 0.6.0 ran them.

**Cause.** A pipeline that rests may be between two pieces, so it is
[probed](GATE11-a-reset-that-only-the-client-got.md), and fenced if it is silent. That had no bound of age, and only one
probe leaves.

**Fixed in part.** A connection that has rested for a minute is no longer taken to be between pieces. Within the minute,
a forgotten connection looks like a cut pipeline, and refusing is the safe choice. But one lost packet should not be
enough.

**Not tried.** A second probe. Each unanswered keepalive counts toward the kernel's closing of the connection.

**Tests.** `RemoteCallers.AFirstWriteAwaitsOnlyAPipelineThatHadItInTheLastMinute`, and for the rest
`test_one_lost_probe_does_not_quarantine_a_finished_batch` in `tests/known`.
