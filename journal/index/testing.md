# Testing

These are the [journal](../README.md)'s pages on the simulator, the checkers, and checks of each release.

## Causes that recur

- A test could not fail, or had been eased: [R73](../bugs/R73-R78-to-R83-tests-that-had-been-eased.md),
  [R84](../bugs/R84-tests-never-seen-to-fail.md), [R85](../bugs/R85-tests-skipped-themselves.md).
- The simulator was kinder than reality: [R76](../bugs/R76-the-simulated-disk-was-too-kind.md),
  [R69](../bugs/R69-no-real-test-lost-unsynced-writes.md).
- A checker or the seeds missed a planted fault: [R74](../bugs/R74-the-check-missed-two-planted-faults.md),
  [R75](../bugs/R75-faults-that-only-scripts-catch.md).

<!-- scripts/index_journal.py writes the rest of this page. -->

## Pages

| Page | Kind | State |
|---|---|---|
| [The archive's tests, seen to fail](../archive-tests-seen-to-fail.md) | check | of its time |
| [The check of 0.2.0's promises](../check-of-0.2.0.md) | check | of its time |
| [The independent check of 0.4.0](../check-of-0.4.0.md) | check | of its time |
| [The independent check of 0.6.0](../check-of-0.6.0.md) | check | of its time |
| [The independent check of one standby and far streams](../check-of-one-standby.md) | check | of its time |
| [Checks that the fixes of 0.3.0 have had, and are still owed](../checks-still-owed.md) | check | of its time |
| [Checks that could pass wrongly](../checks-that-passed-wrongly.md) | check | of its time |
| [The code against the documents of Linux, etcd and Redis](../contracts-review.md) | check | of its time |
| [Contradictions in the manual](../contradictions-in-the-manual.md) | check | of its time |
| [Making the sweep notice a read with no confirmation](../deposed-owners-in-the-sweep.md) | check | of its time |
| [Do the tests of the log and the roles have teeth?](../fences.md) | check | of its time |
| [The last check of 0.1.0's promises](../final-check.md) | check | of its time |
| [What the fixes after 0.4.0 cost, and what is still unchecked](../fixes-of-0.5.0.md) | check | of its time |
| [The first fixes of 0.6.0, and what second tries found in them](../fixes-of-0.6.0.md) | check | of its time |
| [Were the loosened tests wrong?](../loosened-tests.md) | check | of its time |
| [The cases of earlier releases, run again](../older-cases.md) | check | of its time |
| [A review of 0.2.0](../review-of-0.2.0.md) | check | of its time |
| [A second reading of edited and deleted tests](../second-reading.md) | check | current |
| [What the simulator found](../simulator-findings.md) | check | of its time |
| [Tests that fail now and then](../tests-that-fail-now-and-then.md) | check | of its time |
| [What the seeds miss](../what-seeds-miss.md) | check | of its time |
| [Bringing CI under 20 minutes](../ci-time.md) | decision | current |
| [The checker of commits](../commit-checker.md) | decision | current |
| [Faults on real processes](../fault-suite.md) | decision | current |
| [Checking histories: a graph across keys, a search within each](../history-checker.md) | decision | current |
| [Trying the cheaper write path](../trying-the-write-path.md) | decision | current |

## Bugs that are not wholly fixed

| Bug | State |
|---|---|
| [KB8 and others: Open bugs that were found in the records](../bugs/KB-open-bugs-from-the-records.md) | open |
| [R67. Seeds waited longer after a lost disk than status asked for](../bugs/R67-seeds-waited-longer-than-status-asked.md) | fixed in part |
| [R71. The bound for naming a thin link holds on most seeds only](../bugs/R71-a-thin-link-may-first-pass-for-an-outage.md) | open |
| [R74. `tercet check` missed two planted faults](../bugs/R74-the-check-missed-two-planted-faults.md) | fixed in part |
| [R75. Random seeds missed some planted faults](../bugs/R75-faults-that-only-scripts-catch.md) | open |
| [R84. Five older tests had never been seen to fail](../bugs/R84-tests-never-seen-to-fail.md) | fixed in part |

## Fixed bugs

| Bug |
|---|
| [A missed start lost the load generator's state](../bugs/FL1-a-missed-start-lost-the-benchs-state.md) |
| [K9, K15, K16, K17, K18, K19, K20, K21, K23, K24. Sentences that the program contradicted](../bugs/K-sentences-that-said-too-much.md) |
| [R19, H23, R37, R56. What the speed work's bugs mean for this code](../bugs/R19-R37-R56-the-speed-work-that-was-set-aside.md) |
| [R65. The simulator's operator salvaged on status's word alone](../bugs/R65-the-simulated-operator-believed-status.md) |
| [R68. No test asserted how long a recovery takes](../bugs/R68-no-test-asserted-a-time.md) |
| [R69. No test of real processes checked the syncs](../bugs/R69-no-real-test-lost-unsynced-writes.md) |
| [R72. The model of the epoch change left out the hard cases of two members](../bugs/R72-the-model-left-out-two-members.md) |
| [R73, R78 to R81, R83. Tests that had been eased after a failure](../bugs/R73-R78-to-R83-tests-that-had-been-eased.md) |
| [R76. The simulator's disk was kinder than a real one](../bugs/R76-the-simulated-disk-was-too-kind.md) |
| [R77. The test of memory met no fault, and that of overload allowed twice the debt limit](../bugs/R77-the-tests-of-memory-and-debt-were-lax.md) |
| [R82. A test of scans under writes had been loosened, and others had a new set-up](../bugs/R82-a-test-of-holds-had-been-loosened.md) |
| [R85. Tests skipped themselves, and the run still passed](../bugs/R85-tests-skipped-themselves.md) |
| [SEED1. The simulator's audit read old manifests](../bugs/SEED1-the-audit-read-old-manifests.md) |
| [T1. A walk that missed keys cut the probe short](../bugs/T1-a-missed-walk-cut-the-probe-short.md) |
