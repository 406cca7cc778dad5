# R85. Tests skipped themselves, and the run still passed

Area: testing. Kind: bug. State: fixed.

**Found by** a model reading the project's records.

**How it showed.** It had not yet. The tests of slow links, of what a packet capture shows, of the current redis-py and of
the rolling upgrade would each have been skipped without `/dev/net/tun`, root, `micromamba` or the second build, and CI
would have passed.

**Cause.** Each asked for its need with a plain `pytest.skip`.

**Fix.** They call `need` (`tests/support/needs.py`), which still skips on a user's machine, but fails under `CI=true`.
`.ci/run` sets that.

**Test.** None of its own. With `CI=true` and no second build, the test of the rolling upgrade was seen to fail, and the
other three, which had their needs, to pass.

**Cost.** `.ci/run` now needs root, `/dev/net/tun` and `micromamba`.

**What is left.** One skip does not depend on the machine, and stays: a C++ test under UBSan, which the release build runs.
