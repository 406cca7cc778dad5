"""Runs the cases of time_test.cc."""

from known.marks import known
from known.test_simulated import simulate_with_control


@known("MT5", seconds=1, strict=True)
def test_status_names_a_shard_that_refuses_short_expiries():
    simulate_with_control("AShardHasLoggedTheTimeOfFastClocks")


@known("ST4", seconds=1, strict=True)
def test_a_minority_of_wrong_clocks_stops_no_lock_while_right_machines_are_down():
    simulate_with_control("WrongClocksBecomeMostOfThoseThatAreUp")


@known("ST5", seconds=1, strict=True)
def test_an_owner_that_reaches_few_machines_takes_a_near_deadline():
    simulate_with_control("AnOwnerReachesFewOfTheMachinesThatAreListedAsUp")


@known("ST7", seconds=1, strict=True)
def test_a_void_time_that_was_cured_leaves_no_stop_to_an_operator():
    simulate_with_control("ANodeThatKnowsOfAVoidTimeMissesItsCure")
