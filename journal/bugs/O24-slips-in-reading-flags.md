# O24. Three slips in reading flags

Area: tools. Kind: bug. State: fixed.

**Found by** a model testing the operator's tools.

**How it showed.**

1. `keep_versions_for = "1M"` was one minute, so a late message brought a key back after 66 s.
2. `dir` in a settings file beat `--control` on the command line, so `remove` drained a node of another cluster.
3. Seven mistakes in flags exit with 1 and not 2, so the units restart for ever.

**Causes.** Units of time ignored their case. A file's values gave way only to a flag of the same name. Some flags are checked only when the command runs.

**Fix.** A time that ends in `M` is refused, with the two units that might be meant. A flag can name a rival, whose presence on the command line voids the file's value. An error that no retry can cure has the code `kUsage`, wherever it is
found, and that gives the exit code 2. A missing file, a port in use or a network that is not up yet still give 1, so that the unit tries again.

**Tests.** The test of `ParseDuration`, `CommandLineTest.AFlagWinsOverItsRivalInTheFile` and `test_a_mistake_in_flags_exits_with_the_code_that_the_units_do_not_restart`.

**Cost.** A settings file that says `10M` for minutes must be corrected.
