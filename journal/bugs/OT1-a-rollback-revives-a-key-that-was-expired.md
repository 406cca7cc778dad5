# OT1: A rollback brings back a key that a client has since expired

Area: tools. Kind: bug. State: fixed.

**Found by** a tester (a model), in release 0.6.0.

**How it shows.** A mistake deleted keys, and clients then removed them by `EXPIRE key 0`, `PEXPIREAT key 1` or `GETEX key PXAT 1`. The rollback brought all 300 back, with no expiry.

**Cause.** Those commands returned early for an absent key, and logged no no-op.

**Fix.** They log one, whatever the deadline, since the client wants the key gone by then. With `XX` or `GT` they do not: those conditions fail for a key that has no deadline.

**What it costs.** Such a write of an absent key makes its record longer by the key and 4 bytes. A client that only prolongs a session with `EXPIRE` keeps the rollback from that key, which is then reported as left.

**Test.** Four more cases of `test_it_undoes_the_period_and_no_later_write`.
