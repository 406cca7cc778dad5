# TB3: A failed deletion hinders a rollback

Area: tools. Kind: bug. State: open.

**Found by** a tester (a model) who tried the tools' fixes on real processes.

**How it shows.** `tercet delete` failed before it had deleted anything. A rollback then left all 100 live keys of that pattern, as changed since.

**Cause.** Since KB1's fix the command first announces its pattern, which the rollback applies to live keys too.

**A fix, not yet tried.** Let a pattern hold back only absent keys.

**Test.** `test_a_failed_deletion_does_not_hinder_a_rollback` in `tests/known/test_tools.py`.
