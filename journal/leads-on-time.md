# Leads on time

Area: time. Kind: check. State: of its time.

Models that tested release 0.4.0 left these guesses about clocks, deadlines and stamps. This page says what became of each.

| Lead | Outcome |
|---|---|
| Just after fast clocks are corrected, `EXAT` an hour ahead loses its key | Real. [HW5](bugs/HW5-HW6-HW11-deadlines-were-set-on-arrival.md), `Deadline.ThatOnlyTheLoggedTimeHasPassedIsRefused` |
| A restore or a standby whose source had fast clocks loses expiring writes | They are refused, not lost. [MT5](bugs/V13-keys-expired-late-after-fast-clocks.md) |
| A slow commit shortens a deadline | Real. [HW11](bugs/HW5-HW6-HW11-deadlines-were-set-on-arrival.md), `Deadline.NoReadShowsTheOldValue*` |
| `EX` under a start's clocks that are a year ahead lasts a year | No: it is refused. `Expiry.AStartWithEveryClockAYearAheadDestroysNothing` |
| `demote` ends early after a step back of any size | Real. [HW4](bugs/HW4-a-step-back-lost-a-switchs-writes.md) |
| A full disk leaves the saved time stale | Real. [LD3](bugs/LD3-a-full-disk-left-the-marks-stale.md) |
| Clocks that drift | Real. [UC1](bugs/UC1-UC2-UC6-UC7-UC8-UC11-UC12-a-boot-clock-was-trusted.md) |
| Stamps starve scans over slow links | Real, and open. [UC9](bugs/UC5-UC9-scans-beside-deadlines.md) |
| Each round of a scan over expiring keys has a deadline of its own | Real, and fixed with [UC9](bugs/UC5-UC9-scans-beside-deadlines.md) |
| While the time is unknown, an overdue key outside a page refuses the scan | Real. [UC5](bugs/UC5-UC9-scans-beside-deadlines.md) |
| A scan's watch does not take a write of an expired value for a deletion | It now does. `DeadRanges.AnEarlierScanDoesNotSkipAKeyThatWasOverwrittenWithAnExpiredValue` |
