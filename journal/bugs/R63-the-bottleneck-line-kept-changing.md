# R63. The `Bottleneck` line kept changing under steady load

Area: control. Kind: bug. State: fixed.

**Found by** a model reading the project's records, and then shown on real processes.

**How it showed.** Three write nodes, two merge nodes and two backups took 40,000 writes/s on four cores. In 200 s the line changed 19 times among seven forms, and "Add write nodes" came and went five times.

**Cause.** A symptom began with 3 s of evidence, and ended when that had drained. So one that hovered at its threshold, here a loop that ran 1.5 ms late, lasted only 6 s after each spell. Raising the most evidence
that it could gather, as an earlier change had, did nothing for a symptom that never gathered more.

**Fix.** A symptom of latency begins with its full evidence, which now lasts a minute. The symptoms that move files are as they were.

**After it,** the same load gave one form in 181 of 184 readings. The machine was much busier in that run, which steadies the line too, so the unit test is the better evidence.

**Test.** `Examination.TheBottleneckIsSteadyThroughShortSpellsAndClearsAMinuteAfterTheLast`.

**Cost.** Advice about latency outlasts its cause by up to a minute, even after a spell of 3 s. Spells that are further apart still change the line.
