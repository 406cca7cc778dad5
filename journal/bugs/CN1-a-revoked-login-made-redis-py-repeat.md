# CN1. A revoked login made redis-py repeat a pipeline

Area: gateway. Kind: bug. State: fixed.

**Found by** a tester (a model).

**How it showed.** A password was rotated under running pipelines, and up to 12 of them were applied twice with no
error.

**Cause.** redis-py takes `-WRONGPASS` and `-NOAUTH` for a broken connection. It had read every reply, so its close
raised no fence.

**Fix.** The last call of a revoked connection is fenced however it ends. A node may know of the revocation first, so a
tab follows the `-NOAUTH` that it gives a gateway's client. Our first fix raised the fence a moment after the
hang-up had stopped holding other writes back, and its test failed in 2 of 5 runs.
See [exact repeats](../exact-repeats.md).

**Test.** `test_a_revoked_login_fences*`.

**Cost.** Equal writes of that user are refused for ten seconds.
