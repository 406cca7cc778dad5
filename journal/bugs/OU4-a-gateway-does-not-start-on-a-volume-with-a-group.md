# OU4: A gateway does not start on a volume with a group

Area: gateway. Kind: bug. State: open.

**Found by** a tester (a model), on real processes of 0.6.0.

**How it shows.** Where `/tmp` has the set-group-id bit, as in a pod with an `fsGroup`, a gateway with no `--data` exits. It says that its folder can't be made this user's alone.

**Cause.** By reading: the new folder inherits that bit, and `Home::DefaultPath` demands a mode of exactly 0700.

**A fix, not yet tried.** Compare only the permission bits.

**Test.** `test_a_gateway_starts_on_a_volume_with_a_group` in `tests/known/test_mishaps.py`.
