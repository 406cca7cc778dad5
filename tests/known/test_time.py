"""Runs the cases of time_test.cc."""

from known.marks import known
from known.test_simulated import simulate_with_control


@known("JO5", seconds=1, strict=True)
def test_no_archived_second_lacks_a_key_that_was_renewed():
    simulate_with_control("AKeyIsRenewedAfterItsOwnersTimeFellBackOverASecond")


@known("MT5", seconds=1, strict=True)
def test_status_names_a_shard_that_refuses_short_expiries():
    simulate_with_control("AShardHasLoggedTheTimeOfFastClocks")


@known("PC1", seconds=1, strict=True)
def test_a_step_back_that_spares_the_owner_deletes_no_key():
    simulate_with_control("EveryClockButTheOwnersHasJustGoneBack")
