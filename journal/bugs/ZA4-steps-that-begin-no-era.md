# ZA4: A step back that begins no era can mix a second, or end the archive's seconds

Area: archive. Kind: bug. State: fixed in part.

**Found by** a model acting as tester, in the simulator and on real processes. **Fixed in part.**

**How it shows.** As [SA4](SA4-a-second-mixed-two-times.md) and [ZA2](ZA2-a-shard-missed-a-leap-of-the-clocks.md): some shards are down while the time falls, and their logs show no fall.

**With no confirmation (fixed).** All but one machine lose power, and start with clocks a minute ahead. They wait for the last one, which is out of reach, and then believe their clocks. When it is heard again, their time yields to its time. No operator takes part, so no era began.

**Fix.** A node whose settled time is 5 s behind the last that it had saved begins an era, unless the same answer has brought one.

**What remains.** Before `tercet upgrade` no step begins an era, since a reader of 0.5.0 would misread it, and the upgrade does not mend seconds that were written before. The saved time may be 5 s old, so a fall of under 10 s may also begin none, if nobody confirms it or the cluster restarts. That was only reasoned.

**Tests.** `ArchiveErasWithNoConfirmation.*`, all three of which fail in a build without the rule. `tests/known/test_archive.py` shows the steps before the upgrade.
