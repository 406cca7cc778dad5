# ARC1: A backlog counted as a stall, so the archive never caught up

Area: archive. Kind: bug. State: fixed.

**Found by** a tester (a model), on real processes.

**How it showed.** With 4 MB/s of writes and a link of 6 MB/s, the repository was away for 10 s. The lag was 47 s after 90 s more, and still grew.

**Cause.** Any write of a log object that took over 2 s counted as a stall, and a backlog makes large objects. So all backups counted as cut off, each stood in for the others, and every byte was sent twice.

**Fix.** A write is stalled only while no byte moves, and a backup stands in only if it is better off. [Standing in](../standing-in.md) has the rules, and what they cost.

**Tests.** `test_after_an_outage_a_link_that_is_loaded_to_70_percent_carries_the_backlog_once`, and `Headway.*`.
