# GATE6. A load that closed its sending side got other writes refused

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model).

**How it showed.** While `generate | nc -N` was being served, every write of another connection waited 2 s and got
`-UNCERTAIN`.

**Cause.** The hang-up was dated by when the gateway had last read, so it passed for a timeout.

**Fix.** The kernel says when the last byte arrived. A Unix socket does not, so the gateway notes when it was
last empty. See [exact repeats](../exact-repeats.md).

**Test.** `test_a_load_that_closes_its_sending_side*`.

**Cost.** One system call for each hang-up with replies owed.
