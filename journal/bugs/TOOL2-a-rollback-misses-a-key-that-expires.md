# TOOL2: A rollback leaves a key lost that expires under it

Area: tools. Kind: bug. State: fixed.

**Found by** a tester (a model), in release 0.6.0.

**How it shows.** The mistake set an expiry, and the rollback ran while those keys expired. One key of 40,000 stayed gone in 6 of 18 runs, and was counted as back already.

**Cause.** `GET`, `PEXPIRETIME` and `GETVERSION` were separate commands, and the reply -2 was taken for "no expiry". So the key seemed to have its old value and no deadline, a state that it never had.

**Fix.** The three are one transaction. A key is judged only if each reply has its form and they agree, and is otherwise read again. A dry run, whose user may lack `+multi`, has only that second rule.

**What it costs.** Two more commands for each key, which reach its owner as one request in place of three.

**Test.** `test_a_key_that_expires_between_a_rollbacks_reads_comes_back`.
