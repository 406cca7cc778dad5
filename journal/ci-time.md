# Bringing CI under 20 minutes

Area: testing. Kind: decision. State: current.

A run took 34 minutes on 32 cores. The sources are compiled for the release, under two sanitizers and for the next release, and clang-tidy parses them all once more.
Rolling a real build of the last release adds another. All figures are CPU seconds on a busy machine, so compare only within a row.

| Change | Before | After | Kept |
|---|---|---|---|
| fmt compiled once, and not as headers | 6.8, 8.4, 10.9 for three files; one with no `fmt::format` gained nothing | 4.3, 5.1, 8.1 | Yes |
| A precompiled header of the libraries, on top of that | 4.3, 5.1, 8.1 | 3.9, 4.6, 7.4 | No. We expected half. Most time goes to instantiating our own templates, and g++'s header is one that clang-tidy can't read. |
| clang-tidy 22, which does not search the libraries' headers | 10.1, 11.1, 18.4 | 4.7, 5.3, 9.3 | Yes. Nine checks that are new in it, and that object to what we mean, such as fixed seeds, are off. |
| A precompiled header for clang-tidy | 4.7, 5.3, 9.3 | 6.1, 5.6, 7.7 | No |
| One translation unit for each folder | | | Not tried. Names in unnamed namespaces would clash, and only CI would find out. |

The rest is scheduling:

- The sanitized tests end in a few that take minutes on one core, so that stage has the highest priority, and the others fill the machine.
- The tests' own programs are built beside the sanitized ones, and not after them.
- The real-process tests mostly wait. They get 8 workers in place of 4, and the fault suite 22 in place of 16. The linters run beside them, on a quarter of the cores and at the lowest priority.
- The open bugs' real-process tests took five minutes and could fail a run only by passing. They now run on demand; the simulated ones stay.

The last release's sources are kept as an archive of 0.6 MB, and not taken from git, so that `make test` works in a shallow clone and in a copy with no history.

## Results

With an empty compiler cache and the packages installed, a run on 32 idle cores took 1,030 s: 523 for the builds and the sanitized tests, 42 for the C++ tests, 210 for real processes and 250 for the fault suite. Beside other work it took 1,244 s.
The first stage is bound by CPU, so what is left to gain is in compiling less. The build with added fields and the last release each compile all of `src/` once more.

## The longest files first

With the tests of 0.5.0, the real processes took 404 s on 11 workers, though their times add up to 2,356 s, and the fault suite 295 s on 22, for 4,082 s. The longest files came last in the alphabet. `tests/conftest.py` now starts them first.

## Unity builds, stored releases and one pool

A cold run of 0.5.0 took 1,828 s, and everybody waited for it.

| Change | Gain by itself | Cost |
|---|---|---|
| Ten files of a folder compile together | The program and all tests take 52 CPU minutes. Single files took about 8 s each, which for the 900 that there are would be about 120; that was estimated from a part of a build, and not run to its end | About 45 private names were renamed. One changed file rebuilds ten |
| Stored clusters, archives and exports in place of builds of 0.3.0 and 0.4.0 | One build of an old release in place of two | Nothing rolls from those two any more, so the changelog sends their users through 0.5.0. One test, of `verify` beside a running 0.3.0, is left to the simulator. The test of stray characters now opens stored data, where it rolled a live cluster |
| The open bugs' tests on real processes leave CI | Up to five minutes | They run only with `make known-issues` |
| One pool for real processes and faults | One idle tail in place of two | Its order is a list that needs upkeep |
| The compiler's cache is shared between checkouts | A fresh clone of a commit that was built before compiles next to nothing | |

Names in anonymous namespaces clash when files are joined. For `src/` we renamed them, after compiling each folder whole once, so that a later shift of the groups finds none.
The 277 test files had far more, so each got a namespace of its own instead.

**What went wrong.** `resp_test` crashed after the change. A test header had an alias with the name of a class in `src/`, and the joined files gave one class two layouts. The compiler says nothing of that.

**clang-tidy is now the longest stage,** since it still parses each file alone. It has half of the cores.

## One slow file, and work that was done before

A warm run took 1,221 s. Its logs showed three wastes. We have not timed a whole run since, so the gains are of the parts.

| Waste | Change | Gain by itself |
|---|---|---|
| The sanitized tests waited 301 s for `tests/fuzz/message.cc`, which instantiates every codec, and so is rebuilt after almost any change. It also starts last | Six parts | On a busy machine, the slowest part takes 90 s in the release build, where the whole took about 130 on an idle one. Together they take more CPU. Not timed with sanitizers |
| The sanitized tests take 16,380 s on one core, and record 30 frames for each allocation | Two frames | 19.6 to 17.1 and 25.6 to 21.3 CPU seconds, in one run each of two suites. Eight frames gave 18.0 and 22.3. A trial program's leak is still reported |
| clang-tidy parsed all 992 files in every run, on half of the cores for 776 s | `scripts/tidy.py` remembers each pass | Only files that a change can affect are parsed. A change to a common header gains nothing |

We expected `-O0` to mend the slow file. It still took 196 CPU seconds.

## A long file that started last

The real processes took 521 s of a warm run. Files that the list in `tests/conftest.py` does not name started in the order
of the alphabet, so all of `ops/` and `upgrade/` came behind about 150 single fault tests. One worker runs a whole file.
We timed eight of those files, once, on a busy machine:

| File | Seconds |
|---|---|
| `test_rollback.py` | 224 |
| `test_sender_fence.py`, `test_feed.py` | 63, 62 |
| `test_purge.py`, `test_restart.py` | 52, 44 |
| `test_transfer.py`, `test_etcd.py`, `test_mistakes.py` | 29, 29, 5 |

The first is now on the list. And every whole file now starts before the unlisted fault tests, so that the next file
which nobody lists does no such harm. By arithmetic that saves up to about 200 s. No whole run has been timed since.

Two more changes were left out, since both put load beside the fault tests, whose limits are in real time. One is to start
the real processes while the sanitized tests still run. The other is to hold clang-tidy back until the real processes
start, which would take up to 250 s of 32 cores out of the first stage.
