# O24. Three slips in reading flags

**Found by** a model testing the operator's tools.

**How it showed.**

1. `keep_versions_for = "1M"` was one minute, so a late message brought a key back after 66 s.
2. `dir` in a settings file beat `--control` on the command line, so `remove` drained a node of another cluster.
3. Seven mistakes in flags exit with 1 and not 2, so the units restart for ever.

**Causes.** Units of time ignored their case. A file's values gave way only to a flag of the same name. Some flags are checked only when the command runs.

**Fix.** A time that ends in `M` is refused, with the two units that might be meant. A flag can name a rival, whose presence on the command line voids the file's value.

**Tests.** The test of `ParseDuration`, and `CommandLineTest.AFlagWinsOverItsRivalInTheFile`.

**Cost.** A settings file that says `10M` for minutes must be corrected.

**Still open:** the third. It was not attempted. Each such mistake is named in its message.
`test_a_mistake_in_a_flag_exits_with_the_code_that_the_units_do_not_restart`, in `tests/known/test_tools.py`, is expected to fail.
