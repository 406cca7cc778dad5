# Time

These are the [journal](../README.md)'s pages on expiry, remembered versions and clocks.

## Causes that recur

- A minority of wrong clocks passed for a majority: [W4a](../bugs/W4a-a-minority-of-clocks-decided.md),
  [X41](../bugs/X41-a-short-list-made-a-majority.md), [X5](../bugs/X5-a-restart-in-a-partition-lost-the-votes.md),
  [JC1](../bugs/JC1-JC2-JC3-JC4-JC7-a-minoritys-time-won.md).
- A node trusted a clock that had missed a pause: [EX2](../bugs/EX2-a-paused-owner-set-deadlines-in-the-past.md),
  [W8](../bugs/W8-a-pause-that-stopped-the-boot-clock.md),
  [UC1](../bugs/UC1-UC2-UC6-UC7-UC8-UC11-UC12-a-boot-clock-was-trusted.md).
- A time in doubt was acted on: [EX1](../bugs/EX1-overdue-keys-were-shown-while-the-time-was-unknown.md),
  [HW7](../bugs/HW7-HW2-HW12-V13-a-time-in-doubt-was-believed.md),
  [PC1](../bugs/PC1-a-step-back-deleted-keys-with-future-deadlines.md).

<!-- scripts/index_journal.py writes the rest of this page. -->

## Pages

| Page | Kind | State |
|---|---|---|
| [Leads on time](../leads-on-time.md) | check | of its time |
| [The clock's error has a bound](../bounded-clock-error.md) | decision | current |
| [Expiry by the logged time of day](../expiry.md) | decision | current |
| [Remembering versions, and a time that every copy agrees on](../logged-time.md) | decision | replaced in part by measured-time.md |
| [Two logged times: one that is measured, and the time of day](../measured-time.md) | decision | current |
| [Time](../details/time.md) | reference | as of 016d6a7b |

## Bugs that are not wholly fixed

| Bug | State |
|---|---|
| [E1. One wrong wall clock ended an owner's lease](../bugs/E1-a-wrong-wall-clock-ended-the-lease.md) | fixed in part |
| [HW7, HW2, HW12, V13. A time in doubt was believed](../bugs/HW7-HW2-HW12-V13-a-time-in-doubt-was-believed.md) | fixed in part |
| [ST2 to ST7. What the fixes of time left, and what they cost](../bugs/ST2-ST7-what-the-fixes-of-time-left.md) | fixed in part |
| [UC1, UC2, UC6, UC7, UC8, UC11, UC12. Each node trusted its own boot clock](../bugs/UC1-UC2-UC6-UC7-UC8-UC11-UC12-a-boot-clock-was-trusted.md) | fixed in part |
| [V13: Keys expired late once fast clocks were put right](../bugs/V13-keys-expired-late-after-fast-clocks.md) | fixed in part |

## Fixed bugs

| Bug |
|---|
| [Overdue keys were shown, and could be revived, while the time was unknown](../bugs/EX1-overdue-keys-were-shown-while-the-time-was-unknown.md) |
| [An owner that had been paused set deadlines in the past](../bugs/EX2-a-paused-owner-set-deadlines-in-the-past.md) |
| [A lagging backup showed a key that had expired](../bugs/EX4-a-lagging-backup-showed-an-expired-key.md) |
| [FC1, FC2, FC4, FC6, FC7. Gaps in the first fix of the cluster's clock](../bugs/FC1-FC2-FC4-FC6-FC7-gaps-in-the-first-fix-of-the-clock.md) |
| [HW5, HW6, HW11. Deadlines were set on arrival, and judged by another time](../bugs/HW5-HW6-HW11-deadlines-were-set-on-arrival.md) |
| [JC1 to JC4, JC7. A minority's time won](../bugs/JC1-JC2-JC3-JC4-JC7-a-minoritys-time-won.md) |
| [JC10. A node of 0.4.0 took a time from before a stop](../bugs/JC10-an-old-node-took-a-time-from-before-a-stop.md) |
| [LOG3: While its owner's time was unknown, a past deadline did not delete its key](../bugs/LOG3-a-past-deadline-was-stored-while-the-time-was-unknown.md) |
| [NL2, NL3. A confirmation that most machines missed was undone, or spread a wrong time](../bugs/NL2-NL3-a-missed-confirmation-was-undone.md) |
| [O30. After one salvage under a clock past 2109, a returning holder deleted the only copy](../bugs/O30-a-salvage-under-a-clock-past-2109.md) |
| [OP1, CO1. Lowering `keep_versions_for` ended the versions of keys that had already expired](../bugs/OP1-CO1-a-lower-setting-ended-versions-of-expired-keys.md) |
| [OT7: At a standby, TTL goes by the clock](../bugs/OT7-at-a-standby-ttl-goes-by-the-clock.md) |
| [PC1. Just after the clocks stepped back, a future deadline deleted its key](../bugs/PC1-a-step-back-deleted-keys-with-future-deadlines.md) |
| [QC1, QC2. `confirm-time` beside nodes of 0.4.0, and on full disks](../bugs/QC1-QC2-confirm-time-beside-old-nodes-and-full-disks.md) |
| [R13. A version was shown past its deadline while the owner was slow](../bugs/R13-a-version-shown-past-its-deadline.md) |
| [RC2, RC4, ST1. Steps back that raised no doubt in time](../bugs/RC2-RC4-steps-back-that-raised-no-doubt.md) |
| [SN1: A confirmation of the time was never saved](../bugs/SN1-a-confirmation-was-never-saved.md) |
| [UC4, TS1. A doubt about the time changed new deadlines, and `confirm-time` could confirm the wrong clocks](../bugs/UC4-TS1-spans-and-confirmations-in-a-doubt.md) |
| [V13: Clocks that no daemon had synced expired keys early](../bugs/V13-unsynced-clocks-were-believed.md) |
| [W4a. A minority of wrong clocks brought deleted keys back](../bugs/W4a-a-minority-of-clocks-decided.md) |
| [W4b. A short jump of most clocks brought deleted keys back](../bugs/W4b-a-jump-of-most-clocks.md) |
| [W5. A version was forgotten early, by the time that its deletion took](../bugs/W5-a-slow-commit-shortened-the-time.md) |
| [W8. `READONLY LOCAL` was stale after a pause that stopped the boot clock](../bugs/W8-a-pause-that-stopped-the-boot-clock.md) |
| [X4. Keys deleted under two late clocks of seven forgot their versions](../bugs/X4-deadlines-set-by-late-clocks.md) |
| [X41. While etcd was rebuilt, two wrong clocks of nine brought deleted keys back](../bugs/X41-a-short-list-made-a-majority.md) |
| [X5. A restart during a partition handed the time to a minority](../bugs/X5-a-restart-in-a-partition-lost-the-votes.md) |
| [One write node with its own `keep_versions_for` let stale messages in](../bugs/one-node-forgot-versions.md) |
