# ZA4: A step back that begins no era can mix a second, or end the archive's seconds

Area: archive. Kind: bug. State: fixed in part.

**Found by** a model acting as tester, in the simulator and on real processes.

**How it shows.** As [SA4](SA4-a-second-mixed-two-times.md) and [ZA2](ZA2-a-shard-missed-a-leap-of-the-clocks.md): some shards are down while the time falls, and their logs show no fall.

**With no confirmation (fixed).** All but one machine lose power, and start with clocks a minute ahead. They wait for the last one, which is out of reach, and then believe their clocks. When it is heard again, their time yields to its time. No operator takes part, so no era began.

**Fix.** A node whose settled time is 5 s behind the last that it had saved begins an era, unless the same answer has brought one.

**What remains.** Before `tercet upgrade` no step begins an era, since a reader of 0.5.0 would misread it, and the upgrade does not mend seconds that were written before. The saved time may be 5 s old, so a fall of under 10 s may also begin none, if nobody confirms it or the cluster restarts. That was only reasoned.

**Tests.** `ArchiveErasWithNoConfirmation.*`, all three of which fail in a build without the rule. `tests/known/test_archive.py` shows the steps before the upgrade.

## Later

**After the upgrade, nothing remains.** The gap was the age of the saved time. While the archive is on, each poll now saves it, so a fall of 4 s ends at least 3 s behind it, across a restart too. That begins an era, and drift of 2 s does not. It costs each node one small synced file a second, beside the record that each shard logs each second anyway. `ArchiveErasAcrossAStop.*` tries five ages, of which three fail if the time is saved as seldom as before.

Not chosen: letting an owner begin an era when its log shows a fall, since it does not know the era of a second that another owner logged. Beginning one at every quick restart would cost each shard a base.

**Before the upgrade,** format 4 has no place for the fact. `confirm-time` now refuses a step back while the archive is on and a shard does not serve (`ArchiveBeforeEras.TakesAStepBackOnlyWhileEveryShardServes`). A fall that nobody confirms, a shard that fails in the very second of the confirmation, and what 0.5.0 wrote are a known issue.

One more way was reasoned, and not built: at format 4, let no time name a second while a machine that may know better is unheard. That would pass the expected failure. But one machine that stays dead after a power cut would then stop the archive's seconds for up to a day, which is far likelier than the bug. Recording the fall in an object that 0.5.0 ignores has not been tried.
