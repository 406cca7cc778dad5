# OUT3: A renewed certificate with no chain is taken

Area: security. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** All nodes got certificates of an intermediate authority, in files that lacked its certificate. They loaded them, no new link to them opened, and a restarted gateway served nothing.

**Cause.** `ValidityOf` in `tls_context.cc` verifies the chain, and then uses only its dates.

**A fix, not yet tried.** Keep the old files unless the new chain verifies, and make that a trouble in status.

**Test.** `test_a_renewal_without_its_chain_is_not_taken` in `tests/known/test_mishaps.py`.
