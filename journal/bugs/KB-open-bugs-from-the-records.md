# KB8 and others: Open bugs that were found in the records

Area: testing. Kind: bug. State: open.

**Found by** a model that read the manual and this journal after 0.6.0. Each had been noted in passing, and had no place in the known issues. The causes and fixes are reasoned.

| Id | How it shows | Cause | A fix | Test in `tests/known` |
|---|---|---|---|---|
| KB8 | Expiries that were set under fast clocks [end late](V13-keys-expired-late-after-fast-clocks.md). | The deadline is absolute, and nothing knew better. | None is known. | None |
| KB12 | One stalling owner [pauses all pipelines](../tails-measured.md) for 2 to 6 s. | A pipeline waits for its slowest owner, which [keeps its shards](../weak-machines.md). | Move them as in a failover. | None |
| KB13 | A nearly full disk [halves the writes](../fixes-of-0.6.0.md) that are taken. | The flag that names it in status also slows writes. | A flag for status alone. | None |
| KB14 | `snapshot create` never ends while writes flow and an owner takes over 80 ms. | Writes are [held for 80 ms at most](far-commands-opened-no-link.md). | Cut the logs by markers. | `test_tools.py` |
| KB15 | At 1,000 machines, an absolute expiry within 85 minutes would ask every machine. It was never timed. | Each owner polls for itself. | Share one recent poll. | None |
| KB18 | Status says "0 B/s" of a backup that copies, and advises write nodes for [XC1](XC1-quick-hand-offs-outran-a-backup.md). | It knows neither the bytes nor that cause. | Report both. | None |
| KB19 | A dead merge node's files [wait ten minutes](../reboots.md) to be copied. | A choice, which spares a reboot the copy. | Copy at once, and call it off at a return. | None |
| KB20 | After an upgrade, TLS connections [stay on the old gateway](../check-of-0.6.0.md), which status does not show. | They can't be handed over. | List old processes, and close their connections at a pause. | None |
| JU1 | An overload that stops loops [gets live owners failed over](../weak-machines.md). | The loop answers the probes. | Answer them from another thread, with the loop's progress. | None |
